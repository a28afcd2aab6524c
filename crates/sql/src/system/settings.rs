//! `pg_settings`.

use baton_values::Result;

use super::table::{Output, array, row, set};
use crate::environment::Environment;
use crate::settings::{Form, KNOWN, duration};

pub fn settings(env: &Environment, out: &mut Output) -> Result<()> {
    let settings = env.session.settings.borrow();
    for known in KNOWN {
        let value = settings.get(known.name)?.1;
        let in_base_unit = |value: &str| match duration(value) {
            Some(time) if known.form == Form::Milliseconds => time.as_millis().to_string(),
            _ => value.to_owned(),
        };
        row!(out, name = known.name, setting = in_base_unit(value));
        set!(out, short_desc = description(known.name));
        set!(out, boot_val = in_base_unit(known.default), vartype = "string");
        set!(out, context = if known.form == Form::ReadOnly { "internal" } else { "user" });
        let initial = settings.initial(known.name).unwrap_or(known.default);
        set!(out, reset_val = in_base_unit(initial));
        set!(out, source = if value == known.default { "default" } else { "session" });
        match known.form {
            Form::Bool => set!(out, vartype = "bool"),
            Form::Choice(choices) => {
                set!(out, vartype = "enum", enumvals = array(choices.iter().copied()))
            }
            Form::Milliseconds => integer(out, Some("ms"), i32::MAX as u32),
            Form::Whole { unit, max } => integer(out, unit, max),
            _ => {}
        }
    }
    Ok(())
}

fn description(name: &str) -> &'static str {
    let mut lines = include_str!("settings.txt").lines().filter_map(|line| line.split_once(' '));
    lines.find(|line| line.0 == name).map_or("It is there for PostgreSQL's clients.", |line| line.1)
}

fn integer(out: &mut Output, unit: Option<&str>, max: u32) {
    set!(out, vartype = "integer", unit = unit, min_val = "0", max_val = max.to_string());
}
