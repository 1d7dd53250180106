//! Holds the records' bodies back to back, in pages.
//!
//! With an allocation each, rounding wasted a twelfth of a witness's memory. Records go in about
//! the order in which they came, so a page is simply freed with its last one. Until then it is
//! charged in full.

const PAGE_BYTES: usize = 64 << 10;
/// A few records that linger must not hold on to much of a small witness.
const MIN_PAGES: usize = 256;

/// Where one body is.
#[derive(Clone, Copy)]
pub struct Span {
    page: u32,
    start: u32,
    len: u32,
}

/// The bodies of one witness's records.
pub struct Arena {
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

impl Arena {
    pub fn new(max_bytes: usize) -> Arena {
        let page_bytes = PAGE_BYTES.min(max_bytes / MIN_PAGES);
        Arena { pages: vec![Page::default()], unused: Vec::new(), open: 0, page_bytes, bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Starts to fetch the room for a request whose program has so many bytes.
    pub fn prefetch(&self, bytes: usize) {
        crate::prefetch::prefetch_room(&self.pages[self.open as usize].data, bytes + 64);
    }

    pub fn put(&mut self, body: &[u8]) -> Span {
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
        let span = Span { page: number, start: page.data.len() as u32, len: body.len() as u32 };
        page.data.extend_from_slice(body);
        page.live += 1;
        span
    }

    pub fn get(&self, span: Span) -> &[u8] {
        &self.pages[span.page as usize].data[span.start as usize..][..span.len as usize]
    }

    pub fn free(&mut self, span: Span) {
        let live = &mut self.pages[span.page as usize].live;
        *live = live.checked_sub(1).expect("a body is freed once");
        self.release_if_empty(span.page);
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
        let mut arena = Arena::new(usize::MAX);
        let body = |n: usize| vec![n as u8; 1 + n * n % 20_000];
        let mut spans: Vec<_> = (0..500).map(|n| (n, arena.put(&body(n)))).collect();
        spans.extract_if(.., |(n, _)| *n % 7 > 0).for_each(|(_, span)| arena.free(span));
        spans.extend((500..1000).map(|n| (n, arena.put(&body(n)))));
        for (n, span) in spans {
            assert_eq!(arena.get(span), body(n));
            arena.free(span);
        }
        assert_eq!(arena.bytes(), PAGE_BYTES);
    }
}
