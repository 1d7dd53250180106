//! Holds the records' bodies back to back, in pages.
//!
//! With an allocation each, rounding wasted a twelfth of a witness's memory. Records go in about the order in
//! which they came, so a page is simply freed with its last one. Until then it is charged in full.

const PAGE_BYTES: usize = 64 << 10;
/// A few records that linger must not hold on to much of a small witness.
const MIN_PAGES: usize = 256;

#[derive(Clone, Copy)]
pub struct Spot {
    page: u32,
    start: u32,
    len: u32,
}

pub struct Shelf {
    pages: Vec<Page>,
    /// The numbers of the pages that have no memory.
    unused: Vec<u32>,
    /// The page that is being filled.
    open: u32,
    page_bytes: usize,
    bytes: usize,
}

#[derive(Default)]
struct Page {
    data: Vec<u8>,
    live: u32,
}

impl Shelf {
    pub fn new(max_bytes: usize) -> Shelf {
        let page_bytes = PAGE_BYTES.min(max_bytes / MIN_PAGES);
        Shelf { pages: vec![Page::default()], unused: Vec::new(), open: 0, page_bytes, bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn put(&mut self, body: &[u8]) -> Spot {
        let data = &self.pages[self.open as usize].data;
        // A long body gets a page of its own, so no page is left more than an eighth empty.
        let number = if body.len() > self.page_bytes / 8 {
            self.add_page(body.len())
        } else {
            if data.len() + body.len() > data.capacity() {
                let full = self.open;
                self.open = self.add_page(self.page_bytes);
                self.release_if_empty(full);
            }
            self.open
        };
        let page = &mut self.pages[number as usize];
        let spot = Spot { page: number, start: page.data.len() as u32, len: body.len() as u32 };
        page.data.extend_from_slice(body);
        page.live += 1;
        spot
    }

    pub fn get(&self, spot: Spot) -> &[u8] {
        &self.pages[spot.page as usize].data[spot.start as usize..][..spot.len as usize]
    }

    pub fn free(&mut self, spot: Spot) {
        self.pages[spot.page as usize].live -= 1;
        self.release_if_empty(spot.page);
    }

    fn add_page(&mut self, bytes: usize) -> u32 {
        let number = self.unused.pop().unwrap_or_else(|| {
            self.pages.push(Page::default());
            self.pages.len() as u32 - 1
        });
        let data = &mut self.pages[number as usize].data;
        data.reserve_exact(bytes);
        self.bytes += data.capacity();
        number
    }

    fn release_if_empty(&mut self, number: u32) {
        let page = &mut self.pages[number as usize];
        if page.live > 0 {
            return;
        }
        if number == self.open {
            page.data.clear();
        } else {
            self.bytes -= std::mem::take(&mut page.data).capacity();
            self.unused.push(number);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bodies_outlast_their_neighbours_and_memory_goes_with_the_last() {
        let mut shelf = Shelf::new(usize::MAX);
        let body = |n: usize| vec![n as u8; 1 + n * n % 20_000];
        let mut spots: Vec<_> = (0..500).map(|n| (n, shelf.put(&body(n)))).collect();
        spots.extract_if(.., |(n, _)| *n % 7 > 0).for_each(|(_, spot)| shelf.free(spot));
        spots.extend((500..1000).map(|n| (n, shelf.put(&body(n)))));
        for (n, spot) in spots {
            assert_eq!(shelf.get(spot), body(n));
            shelf.free(spot);
        }
        assert_eq!(shelf.bytes(), PAGE_BYTES);
    }
}
