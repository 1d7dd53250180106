//! mimalloc, behind a small stack of freed blocks for each thread and size.
//!
//! mimalloc hands out a page's free blocks before any that were freed since, and finds each by reading the
//! one before. Our pages mix blocks that live a microsecond with blocks that wait for a round trip, so nearly
//! every allocation waited for memory. A stack gives back what was freed last, which is still in the cache,
//! and never reads a block. `journal/cpu.md` has the measurements.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::UnsafeCell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

/// Blocks of these sizes are kept, and smaller requests rounded up to them. They are mimalloc's own sizes, so
/// the rounding wastes nothing more.
const SIZES: [usize; 20] =
    [16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 640, 768, 896, 1024];
const ALIGN: usize = 16;
/// Of each size, so a thread holds at most 400 kB.
const DEPTH: usize = 63;

/// The place in [`SIZES`] for each size, counted in steps of [`ALIGN`].
const CLASS_OF: [u8; SIZES[SIZES.len() - 1] / ALIGN + 1] = {
    let (mut table, mut steps, mut class) = ([0; _], 0, 0);
    while steps < table.len() {
        class += (steps * ALIGN > SIZES[class]) as usize;
        table[steps] = class as u8;
        steps += 1;
    }
    table
};

pub struct Recycler;

/// Invariant: the first `len` are unused blocks from mimalloc, of this stack's size.
#[derive(Clone, Copy)]
struct Stack {
    len: usize,
    blocks: [*mut u8; DEPTH],
}

struct Stacks(UnsafeCell<[Stack; SIZES.len()]>);

thread_local! {
    static STACKS: Stacks = const { Stacks(UnsafeCell::new([Stack { len: 0, blocks: [null_mut(); DEPTH] }; _])) };
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for (class, stack) in self.0.get_mut().iter().enumerate() {
            // SAFETY: by the stack's invariant.
            stack.blocks[..stack.len]
                .iter()
                .for_each(|&block| unsafe { MiMalloc.dealloc(block, layout_of(class)) });
        }
    }
}

fn class_of(layout: Layout) -> Option<usize> {
    let class = CLASS_OF.get(layout.size().div_ceil(ALIGN)).filter(|_| layout.align() <= ALIGN)?;
    Some(usize::from(*class))
}

fn layout_of(class: usize) -> Layout {
    // SAFETY: the alignment is a power of two, and the sizes are small.
    unsafe { Layout::from_size_align_unchecked(SIZES[class], ALIGN) }
}

/// None also while the thread is ending. `change` must not allocate.
fn with_stack<T>(class: usize, change: impl FnOnce(&mut Stack) -> Option<T>) -> Option<T> {
    // SAFETY: only this thread reaches its stacks, and `change` does not come back here.
    STACKS.try_with(|stacks| change(unsafe { &mut (*stacks.0.get())[class] })).ok()?
}

// SAFETY: a block is in one stack or with one caller, and is as large and as aligned as any layout of its class.
unsafe impl GlobalAlloc for Recycler {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = class_of(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        let pop = |stack: &mut Stack| {
            stack.len = stack.len.checked_sub(1)?;
            Some(stack.blocks[stack.len])
        };
        with_stack(class, pop).unwrap_or_else(|| unsafe { MiMalloc.alloc(layout_of(class)) })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = class_of(layout) else { return unsafe { MiMalloc.dealloc(block, layout) } };
        let push = |stack: &mut Stack| {
            *stack.blocks.get_mut(stack.len)? = block;
            stack.len += 1;
            Some(())
        };
        with_stack(class, push).unwrap_or_else(|| unsafe { MiMalloc.dealloc(block, layout_of(class)) })
    }

    /// mimalloc knows which of its memory is zero already, and leaves that untouched.
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(class_of(layout).map_or(layout, layout_of)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            match (class_of(layout), class_of(wanted)) {
                (None, None) => MiMalloc.realloc(block, layout, size),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(wanted);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_keep_their_bytes_and_alignment_however_they_are_resized_and_reused() {
        let mut live: Vec<(*mut u8, Layout, u8)> = Vec::new();
        for turn in 0..200_000 {
            let (size, fill) = (rand::random_range(1..1500), turn as u8);
            // SAFETY: each block is used with the layout that it was last given.
            unsafe {
                let (block, layout) = if rand::random_range(0..6000) >= live.len() {
                    let layout = Layout::from_size_align(size, 1 << rand::random_range(0..7)).unwrap();
                    (Recycler.alloc(layout), layout)
                } else {
                    let (block, old, fill) = live.swap_remove(rand::random_range(0..live.len()));
                    let layout = Layout::from_size_align(size, old.align()).unwrap();
                    let block = Recycler.realloc(block, old, size);
                    assert!(
                        std::slice::from_raw_parts(block, size.min(old.size()))
                            .iter()
                            .all(|&byte| byte == fill)
                    );
                    (block, layout)
                };
                assert!(block.addr().is_multiple_of(layout.align()));
                block.write_bytes(fill, size);
                live.push((block, layout, fill));
                if turn % 20_000 == 0 {
                    live.drain(..).for_each(|(block, layout, _)| Recycler.dealloc(block, layout));
                }
            }
        }
    }
}
