//! The requests that have arrived, and that their session has yet to take.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use crate::Request;

/// Each request carries the position of its end in the client's stream, so the session's own position is
/// right however they are taken or put back. Only a connection to a proxy counts positions.
#[derive(Default)]
pub struct Requests {
    queue: VecDeque<(Request, u64)>,
    taken: u64,
    next_number: usize,
}

impl Requests {
    pub(crate) fn starting_at(position: u64) -> Self {
        Self { taken: position, ..Self::default() }
    }

    /// The request has no length, unless [`Self::end_at`] gives it one.
    pub fn push_back(&mut self, request: Request) {
        let start = self.queue.back().map_or(self.taken, |&(_, end)| end);
        self.queue.push_back((request, start));
    }

    /// Says where the request ends that has just been added.
    pub fn end_at(&mut self, position: u64) {
        self.queue.back_mut().expect("a request has been added").1 = position;
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// The end of the last request that was taken.
    pub(crate) fn taken(&self) -> u64 {
        self.taken
    }

    /// Requests are numbered as they arrive. This is the number of the next to be taken.
    pub(crate) fn next_number(&self) -> usize {
        self.next_number
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Request> {
        self.queue.iter().map(|(request, _)| request)
    }

    /// Those that have arrived of the first exchange.
    pub(crate) fn exchange(&self) -> impl Iterator<Item = &Request> {
        let mut is_over = false;
        self.iter().take_while(move |it| !std::mem::replace(&mut is_over, ends_exchange(it)))
    }

    /// Whether the first exchange has arrived whole, or as far as this position.
    pub(crate) fn has_exchange_up_to(&self, position: u64) -> bool {
        self.queue.iter().any(|(request, end)| ends_exchange(request) || *end >= position)
    }

    pub(crate) fn get(&self, at: usize) -> Option<&Request> {
        self.queue.get(at).map(|(request, _)| request)
    }

    pub(crate) fn front(&self) -> Option<&Request> {
        self.get(0)
    }

    pub(crate) fn pop_front(&mut self) -> Option<Request> {
        self.pop_front_if(|_| true)
    }

    pub(crate) fn pop_front_if(&mut self, is_it: impl FnOnce(&Request) -> bool) -> Option<Request> {
        let (request, end) = self.queue.pop_front_if(|(request, _)| is_it(request))?;
        (self.taken, self.next_number) = (end, self.next_number + 1);
        Some(request)
    }

    /// A copy of those before this number, for [`Self::put_back`].
    pub(crate) fn copy_up_to(&self, end: usize) -> Self {
        Self { queue: self.queue.iter().take(end - self.next_number).cloned().collect(), ..*self }
    }

    /// Returns to where `copy` was made.
    pub(crate) fn put_back(&mut self, copy: Self) {
        let taken = copy.queue.into_iter().take(self.next_number - copy.next_number);
        taken.rev().for_each(|it| self.queue.push_front(it));
        (self.taken, self.next_number) = (copy.taken, copy.next_number);
    }
}

fn ends_exchange(request: &Request) -> bool {
    matches!(request, Request::Sync | Request::Query(_))
}

impl Extend<Request> for Requests {
    fn extend<I: IntoIterator<Item = Request>>(&mut self, requests: I) {
        requests.into_iter().for_each(|request| self.push_back(request));
    }
}

impl Index<usize> for Requests {
    type Output = Request;

    fn index(&self, at: usize) -> &Request {
        &self.queue[at].0
    }
}

impl IndexMut<usize> for Requests {
    fn index_mut(&mut self, at: usize) -> &mut Request {
        &mut self.queue[at].0
    }
}
