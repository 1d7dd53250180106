//! Whether a set of "this came before that" can all be true.

use std::collections::VecDeque;

/// Why one node must come before another.
pub type Reason = &'static str;

pub struct Order {
    after: Vec<Vec<(usize, Reason)>>,
}

impl Order {
    pub fn new(nodes: usize) -> Order {
        Order { after: vec![Vec::new(); nodes] }
    }

    pub fn add_node(&mut self) -> usize {
        self.after.push(Vec::new());
        self.after.len() - 1
    }

    pub fn require(&mut self, earlier: usize, later: usize, reason: Reason) {
        if earlier != later {
            self.after[earlier].push((later, reason));
        }
    }

    /// A shortest cycle, as each node with the reason that it precedes the next.
    pub fn contradiction(&self) -> Option<Vec<(usize, Reason)>> {
        let mut waits_for = vec![0usize; self.after.len()];
        self.after.iter().flatten().for_each(|&(later, _)| waits_for[later] += 1);
        let mut free: Vec<usize> =
            (0..self.after.len()).filter(|&node| waits_for[node] == 0).collect();
        while let Some(node) = free.pop() {
            for &(later, _) in &self.after[node] {
                waits_for[later] -= 1;
                if waits_for[later] == 0 {
                    free.push(later);
                }
            }
        }
        let stuck = (0..self.after.len()).filter(|&node| waits_for[node] > 0);
        stuck.filter_map(|node| self.cycle_through(node)).min_by_key(Vec::len)
    }

    fn cycle_through(&self, start: usize) -> Option<Vec<(usize, Reason)>> {
        let mut reached_from = vec![None; self.after.len()];
        let mut frontier = VecDeque::from([start]);
        while reached_from[start].is_none() {
            let node = frontier.pop_front()?;
            for &(later, reason) in &self.after[node] {
                if reached_from[later].is_none() {
                    reached_from[later] = Some((node, reason));
                    frontier.push_back(later);
                }
            }
        }
        let back = |&(node, _): &(usize, Reason)| reached_from[node].filter(|_| node != start);
        let mut cycle: Vec<_> = std::iter::successors(reached_from[start], back).collect();
        cycle.reverse();
        Some(cycle)
    }
}
