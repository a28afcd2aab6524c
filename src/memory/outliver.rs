//! A second process that shares a large server's memory, and ends just after it.
//!
//! The last process to use an address space frees it, and only then closes its own sockets. That keeps
//! the other nodes from hearing of a `kill -9` for 8 ms a gigabyte. With this one about, the server is
//! not the last, and its sockets close at once (journal/huge-pages.md).
#![allow(unsafe_code)]

use std::ffi::{c_int, c_uint, c_void};
use std::io;
use std::os::fd::AsRawFd;

const STACK_BYTES: usize = 64 << 10;

/// Call it on a thread that never ends. `top` shows the process as `baton-memory`.
pub fn start() -> io::Result<()> {
    let (reader, writer) = io::pipe()?;
    let stack = Vec::leak(vec![0_u128; STACK_BYTES / size_of::<u128>()]).as_mut_ptr_range().end;
    let pipe = std::ptr::without_provenance_mut(reader.as_raw_fd() as usize);
    // SAFETY: The new process has a stack of its own, which is never freed. It makes only system calls,
    // and inherits a mask under which it runs none of the server's signal handlers.
    let id = unsafe {
        let mut all = std::mem::zeroed();
        libc::sigfillset(&raw mut all);
        libc::pthread_sigmask(libc::SIG_BLOCK, &raw const all, std::ptr::null_mut());
        libc::clone(outlive, stack.cast(), libc::CLONE_VM, pipe)
    };
    if id == -1 {
        return Err(io::Error::last_os_error());
    }
    std::mem::forget(writer);
    Ok(())
}

/// Closes its copies of the server's files, and waits until the server's end of the pipe has closed.
extern "C" fn outlive(pipe: *mut c_void) -> c_int {
    let mut byte = 0_u8;
    // SAFETY: The descriptors are this process's own copies, and both pointers are valid.
    unsafe {
        libc::syscall(libc::SYS_prctl, libc::PR_SET_NAME, c"baton-memory".as_ptr());
        libc::syscall(libc::SYS_dup3, pipe.addr(), 0, 0);
        // It must not keep a socket open, so it ends at once on a kernel that lacks this call.
        if libc::syscall(libc::SYS_close_range, 1, c_uint::MAX, 0) == 0 {
            libc::syscall(libc::SYS_read, 0, &raw mut byte, 1_usize);
        }
    }
    0
}

#[cfg(test)]
mod tests {
    use std::fs::{read_dir, read_to_string};
    use std::io::Read;

    #[test]
    fn it_keeps_none_of_the_servers_files_open() {
        let (mut reader, writer) = std::io::pipe().unwrap();
        super::start().unwrap();
        drop(writer);
        assert_eq!(reader.read(&mut [0]).unwrap(), 0);
        let wanted = format!("(baton-memory) S {} ", std::process::id());
        let is_waiting = |process: std::fs::DirEntry| {
            let state = read_to_string(process.path().join("stat")).unwrap_or_default();
            state.replace(") R ", ") S ").replace(") D ", ") S ").contains(&wanted)
        };
        assert!(read_dir("/proc").unwrap().flatten().any(is_waiting));
    }
}
