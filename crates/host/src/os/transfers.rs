//! Direct reads and writes that need no thread each, by Linux's asynchronous I/O.
//!
//! A loop hands the kernel all the transfers of one pass in a single call, and hears of their ends among
//! its sockets. It is not io_uring, which containers forbid, and whose writes can outlive a killed process
//! and land among its successor's (journal/block-server-pace.md).

#![allow(unsafe_code)]

use std::cell::{OnceCell, RefCell};
use std::collections::VecDeque;
use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use futures::future::{Either, select};
use rustix::event::{EventfdFlags, eventfd};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{Notify, oneshot};

use crate::disk::{AlignedBuffer, Direction};

/// How many transfers of one loop the kernel has at a time.
const DEPTH: usize = 64;
const IOCB_CMD_PREAD: u16 = 0;
const IOCB_CMD_PWRITE: u16 = 1;
const IOCB_FLAG_RESFD: u32 = 1;

pub struct Transfer {
    pub file: Arc<File>,
    pub direction: Direction,
    pub buffer: AlignedBuffer,
    pub offset: u64,
    /// It is dropped unless the whole buffer was transferred.
    pub done: oneshot::Sender<AlignedBuffer>,
}

#[derive(Default)]
struct Inbox {
    waiting: RefCell<VecDeque<Transfer>>,
    arrived: Notify,
}

thread_local!(static INBOX: OnceCell<Option<Rc<Inbox>>> = const { OnceCell::new() });

/// Starts the transfer at the end of this loop's pass.
pub fn start(transfer: Transfer) {
    let open = || {
        let (kernel, inbox) = (Kernel::new()?, Rc::<Inbox>::default());
        super::threads::spawn(Box::pin(kernel.serve(inbox.clone())));
        Some(inbox)
    };
    if let Some(inbox) = INBOX.with(|inbox| inbox.get_or_init(open).clone()) {
        inbox.waiting.borrow_mut().push_back(transfer);
        inbox.arrived.notify_one();
    }
}

/// The kernel's `io_event`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Event {
    slot: u64,
    request: u64,
    result: i64,
    unused: i64,
}

struct Kernel {
    context: libc::c_ulong,
    /// The kernel signals it whenever a transfer has ended.
    ended: AsyncFd<OwnedFd>,
    /// The kernel may use these buffers until it has reported their transfers' ends.
    slots: Vec<Option<Transfer>>,
    vacant: Vec<usize>,
}

impl Kernel {
    #[expect(deprecated, reason = "sound here: the descriptor is owned, and never swapped")]
    fn new() -> Option<Self> {
        let ended = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).ok()?;
        let (ended, mut context) = (AsyncFd::with_interest(ended, Interest::READABLE).ok()?, 0);
        // SAFETY: the call only writes the context.
        let result = unsafe { libc::syscall(libc::SYS_io_setup, DEPTH, &raw mut context) };
        let (slots, vacant) = (0..DEPTH).map(|slot| (None, slot)).unzip();
        (result == 0).then(|| Self { context, ended, slots, vacant })
    }

    async fn serve(mut self, inbox: Rc<Inbox>) {
        loop {
            while !self.vacant.is_empty() && !inbox.waiting.borrow().is_empty() {
                self.submit(&mut inbox.waiting.borrow_mut());
            }
            // The signal is edge-triggered, so its count need never be read.
            let has_ends =
                match select(pin!(self.ended.readable()), pin!(inbox.arrived.notified())).await {
                    Either::Left((signal, _)) => signal.map(|mut it| it.clear_ready()).is_ok(),
                    Either::Right(_) => false,
                };
            if has_ends {
                self.collect();
            }
        }
    }

    fn submit(&mut self, waiting: &mut VecDeque<Transfer>) {
        let count = waiting.len().min(self.vacant.len());
        let requests = Vec::from_iter(waiting.drain(..count).map(|transfer| self.place(transfer)));
        let pointers = Vec::from_iter(requests.iter().map(std::ptr::from_ref));
        // SAFETY: the kernel copies the requests during the call. Their files and buffers are in `slots`,
        // where nothing touches them until the kernel has refused them, reported them or been stopped.
        let taken =
            unsafe { libc::syscall(libc::SYS_io_submit, self.context, count, pointers.as_ptr()) };
        for refused in &requests[taken.max(0) as usize..] {
            self.take(refused.aio_data);
        }
    }

    fn place(&mut self, transfer: Transfer) -> libc::iocb {
        let slot = self.vacant.pop().expect("the slots were counted");
        let Transfer { file, direction, buffer, offset, .. } = self.slots[slot].insert(transfer);
        // SAFETY: it holds only integers.
        let mut request: libc::iocb = unsafe { std::mem::zeroed() };
        (request.aio_lio_opcode, request.aio_rw_flags) = match direction {
            Direction::Read => (IOCB_CMD_PREAD, libc::RWF_NOWAIT),
            Direction::Write => (IOCB_CMD_PWRITE, 0),
        };
        (request.aio_data, request.aio_fildes) = (slot as u64, file.as_raw_fd() as u32);
        (request.aio_nbytes, request.aio_offset) = (buffer.len() as u64, *offset as i64);
        request.aio_buf = buffer.as_mut_ptr().expose_provenance() as u64;
        (request.aio_flags, request.aio_resfd) = (IOCB_FLAG_RESFD, self.ended.as_raw_fd() as u32);
        request
    }

    fn collect(&mut self) {
        let (mut events, no_wait) =
            ([Event::default(); DEPTH], libc::timespec { tv_sec: 0, tv_nsec: 0 });
        // SAFETY: the call writes at most `DEPTH` events.
        let count = unsafe {
            libc::syscall(
                libc::SYS_io_getevents,
                self.context,
                0usize,
                DEPTH,
                events.as_mut_ptr(),
                &raw const no_wait,
            )
        };
        for event in &events[..count.max(0) as usize] {
            let Transfer { buffer, done, .. } = self.take(event.slot);
            if event.result == buffer.len() as i64 {
                let _ = done.send(buffer);
            }
        }
    }

    fn take(&mut self, slot: u64) -> Transfer {
        self.vacant.push(slot as usize);
        self.slots[slot as usize].take().expect("a transfer ends once")
    }
}

impl Drop for Kernel {
    fn drop(&mut self) {
        // SAFETY: the call waits for the transfers under way, so their buffers can be freed after it.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.context) };
    }
}
