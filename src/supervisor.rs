//! Runs one child process of `baton up`, and starts it again when it dies.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use baton_secrets::Name;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use crate::commands::remark;
use crate::machine::SUPERVISED;

/// The wait before a restart doubles, between these, while a process keeps dying young.
const FIRST_WAIT: Duration = Duration::from_millis(100);
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// A process that has not stopped this long after SIGTERM is killed.
const STOP_TIME: Duration = Duration::from_secs(10);

pub struct Process {
    name: String,
    log: PathBuf,
    command: Command,
    child: Child,
}

/// Gives a secret to this command alone, in a file that is on no disk.
fn hand_over(command: &mut Command, secret: Name, value: &str) -> io::Result<()> {
    // No file stands for a value with a final newline, so the child withdraws that from its environment.
    if baton_secrets::in_file(value) != value {
        command.env(secret.variable(), value);
        return Ok(());
    }
    let mut file = File::from(memfd_create(secret.variable(), MemfdFlags::CLOEXEC)?);
    file.write_all(value.as_bytes())?;
    command.env(secret.file_variable(), format!("/proc/self/fd/{}", file.as_raw_fd()));
    // SAFETY: the closure makes one system call, and allocates nothing.
    #[allow(unsafe_code)]
    unsafe {
        command.pre_exec(move || Ok(fcntl_setfd(&file, FdFlags::empty())?));
    }
    Ok(())
}

impl Process {
    /// Runs this program with `arguments`. What it prints is appended to `log`.
    pub fn start(
        name: String,
        log: PathBuf,
        arguments: &[OsString],
        environment: &[(&str, &str)],
        secrets: &[(Name, &str)],
    ) -> Result<Self> {
        let output = File::options().create(true).append(true).open(&log);
        let output = output.with_context(|| format!("cannot write {}", log.display()))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(arguments).envs(environment.iter().copied());
        for secret in Name::ALL {
            command.env_remove(secret.file_variable());
        }
        for &(secret, value) in secrets {
            hand_over(&mut command, secret, value)
                .with_context(|| format!("cannot start {name}"))?;
        }
        command.env(SUPERVISED, std::process::id().to_string());
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        // In a group of its own, it misses the terminal's Ctrl-C and can be stopped in its turn.
        let child = command.process_group(0).kill_on_drop(true).spawn();
        let child = child.with_context(|| format!("cannot start {name}"))?;
        Ok(Self { name, log, command, child })
    }

    /// Leaves a variable out of the environment from the next restart on.
    pub fn unset(&mut self, variable: &str) {
        self.command.env_remove(variable);
    }

    /// Waits for the process to end, and says how it did.
    pub async fn death(&mut self) -> String {
        let status = self.child.wait().await.expect("the process is this one's child");
        format!("{} ended ({status}){}", self.name, self.last_words(status))
    }

    pub async fn keep_running(&mut self) {
        let mut wait = FIRST_WAIT;
        loop {
            let started = baton_host::now();
            remark(format_args!("{}; restarting it", self.death().await));
            if started.elapsed() > LONGEST_WAIT {
                wait = FIRST_WAIT;
            }
            baton_host::sleep(wait).await;
            wait = LONGEST_WAIT.min(2 * wait);
            match self.command.spawn() {
                Ok(child) => self.child = child,
                Err(error) => remark(format_args!("cannot restart {}: {error}", self.name)),
            }
        }
    }

    pub async fn stop(&mut self) {
        // Signals fail only for a process that has ended already.
        if let Some(pid) = self.child.id().and_then(|id| Pid::from_raw(id as i32)) {
            let _ = kill_process(pid, Signal::TERM);
        }
        if baton_host::timeout(STOP_TIME, self.child.wait()).await.is_err() {
            let _ = self.child.kill().await;
        }
    }

    fn last_words(&self, status: ExitStatus) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        match log.lines().last().and_then(|line| line.strip_prefix("baton: ")) {
            Some(error) if status.code().is_some() => format!(": {error}"),
            _ => format!(", see {}", self.log.display()),
        }
    }
}
