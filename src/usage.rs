//! Reports a mistake on the command line in one line, where clap would take a screenful.

use clap::error::ErrorKind;

use crate::commands::remark;

pub fn exit(error: &clap::Error, program: &clap::Command) -> ! {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit();
    }
    let text = error.to_string();
    let is_point = |part: &&str| !part.starts_with("Usage:") && !part.starts_with("For more");
    let points = text.split("\n\n").filter(is_point).map(|part| {
        let words = part.split_whitespace().filter(|word| !["error:", "tip:"].contains(word));
        words.collect::<Vec<_>>().join(" ")
    });
    let points = points.collect::<Vec<_>>().join("; ");
    remark(format_args!("baton: {points}; see `{} --help`", command_meant(program)));
    std::process::exit(error.exit_code())
}

/// The program's name, and as many of the arguments as name commands.
fn command_meant(mut command: &clap::Command) -> String {
    let mut words = vec![command.get_name()];
    for argument in std::env::args_os().skip(1) {
        let Some(inner) = command.find_subcommand(argument) else { break };
        words.push(inner.get_name());
        command = inner;
    }
    words.join(" ")
}
