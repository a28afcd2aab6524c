//! Overwrites secrets in the strings that the kernel gave the process, which `/proc` goes on showing.

#![allow(unsafe_code, reason = "the standard library only copies those strings")]

use std::ffi::{CStr, c_char};

use crate::{Name, WITHDRAWN};

unsafe extern "C" {
    static mut environ: *const *mut c_char;
    /// The first argument. The others follow it, each behind the zero that ends the last.
    static mut program_invocation_name: *mut c_char;
}

/// Moves every secret out of the environment, to where only [`Name::get`] finds it.
///
/// # Safety
///
/// The process must have only one thread, and must not have changed its environment.
pub unsafe fn withdraw() {
    for name in Name::ALL {
        let Some(value) = std::env::var_os(name.variable()) else { continue };
        WITHDRAWN.lock().expect("no reader panics").insert(name, value);
        let prefix = format!("{}=", name.variable());
        // SAFETY: nothing else uses the list, which ends with a null pointer. Its strings lie on the first
        // stack, which is writable, and the C library has let go of each before it is overwritten.
        unsafe {
            let entries = (0..).map(|at| *environ.add(at)).take_while(|entry| !entry.is_null());
            let is_its = |entry: &*mut c_char| {
                CStr::from_ptr(*entry).to_bytes().starts_with(prefix.as_bytes())
            };
            let entries = Vec::from_iter(entries.filter(is_its));
            std::env::remove_var(name.variable());
            for entry in entries {
                entry.write_bytes(0, CStr::from_ptr(entry).count_bytes());
            }
        }
    }
}

/// Overwrites the value of an option such as `--url` with asterisks. Call it once the arguments are parsed.
///
/// # Safety
///
/// The process must have only one thread.
pub unsafe fn hide_option(option: &str) {
    let (joined, mut is_value) = (format!("{option}="), false);
    // SAFETY: the arguments lie side by side on the first stack, which is writable, and their lengths stay.
    unsafe {
        let mut argument = program_invocation_name;
        for text in std::env::args_os() {
            let text = text.as_encoded_bytes();
            // A loader may have put another name first.
            if CStr::from_ptr(argument).to_bytes() != text {
                return;
            }
            let shown = match text.starts_with(joined.as_bytes()) {
                _ if is_value => 0,
                true => joined.len(),
                false => text.len(),
            };
            argument.add(shown).write_bytes(b'*', text.len() - shown);
            (argument, is_value) = (argument.add(text.len() + 1), text == option.as_bytes());
        }
    }
}
