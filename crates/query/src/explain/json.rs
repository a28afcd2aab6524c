//! EXPLAIN in JSON, with PostgreSQL's keys. Programs read these: sqlx learns from a join's type, and
//! from the output of its inner side, which columns of a result may be NULL.

use baton_syntax::Explain;
use serde::ser::{Serialize, SerializeMap, Serializer};

use super::step::{Role, Step};
use super::{Totals, milliseconds};

pub(super) fn document(root: &Step, options: Explain, totals: Option<Totals>) -> String {
    let whole = Whole { root: Placed { role: None, step: root, options }, totals };
    serde_json::to_string_pretty(&[whole]).expect("all keys are strings")
}

struct Whole<'a> {
    root: Placed<'a>,
    totals: Option<Totals>,
}

struct Placed<'a> {
    role: Option<&'a Role>,
    step: &'a Step,
    options: Explain,
}

impl Serialize for Whole<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("Plan", &self.root)?;
        if let Some(Totals { time, pauses, paused, counters }) = &self.totals {
            counters.iter().try_for_each(|(name, count)| map.serialize_entry(name, count))?;
            map.serialize_entry("Waits", pauses)?;
            map.serialize_entry("Wait Time", &milliseconds(*paused))?;
            map.serialize_entry("Execution Time", &milliseconds(*time))?;
        }
        map.end()
    }
}

impl Serialize for Placed<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (&Self { role, step, options }, mut map) = (self, serializer.serialize_map(None)?);
        step.facts.iter().try_for_each(|(fact, value)| map.serialize_entry(fact, value))?;
        if let Some(role) = role {
            let relationship = match role {
                Role::Outer => "Outer",
                Role::Inner => "Inner",
                Role::Member => "Member",
                Role::Subplan(name) => {
                    map.serialize_entry("Subplan Name", name).and(Ok("SubPlan"))?
                }
            };
            map.serialize_entry("Parent Relationship", relationship)?;
        }
        if let Some(expected) = step.expected {
            map.serialize_entry("Total Cost", &(expected.cost.round() as u64))?;
            map.serialize_entry("Plan Rows", &(expected.rows.round() as u64))?;
            map.serialize_entry("Guessed", &expected.is_guessed)?;
        }
        if let Some(measured) = step.measured {
            if options.timing {
                map.serialize_entry("Actual Total Time", &measured.milliseconds_per_loop())?;
            }
            map.serialize_entry("Actual Rows", &measured.rows_per_loop())?;
            map.serialize_entry("Actual Loops", &measured.loops)?;
        }
        step.output.iter().try_for_each(|output| map.serialize_entry("Output", output))?;
        step.details.iter().try_for_each(|(label, detail)| map.serialize_entry(label, detail))?;
        if !step.inputs.is_empty() {
            let inputs =
                step.inputs.iter().map(|(role, step)| Self { role: Some(role), step, options });
            crate::with_stack(|| map.serialize_entry("Plans", &Vec::from_iter(inputs)))?;
        }
        map.end()
    }
}
