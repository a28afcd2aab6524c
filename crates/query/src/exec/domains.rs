//! Applies the rules of domains to a value and to its parts.

use baton_values::{Result, Value};
use smallvec::SmallVec;

use super::Cx;
use crate::plan::{DomainRule, Expr, Part};

/// A NULL array or record has no parts.
fn parts_of<'v>(whole: &'v Value, path: &[Part]) -> SmallVec<[&'v Value; 1]> {
    path.iter().fold(SmallVec::from([whole]), |values, part| {
        let within = |value: &'v Value| match (value, part) {
            (Value::Array(array), Part::EachItem) => &array.items[..],
            (Value::Record(record), &Part::Field(at)) => &record.fields[at..=at],
            _ => &[],
        };
        values.into_iter().flat_map(within).collect()
    })
}

/// Each rule with its condition, once for each part of the value that it applies to.
pub(super) fn tests<'e, 'v>(
    rules: &'e [DomainRule],
    conditions: &'e [Expr],
    value: &'v Value,
) -> impl Iterator<Item = (&'e DomainRule, &'e Expr, &'v Value)> {
    rules.iter().zip(conditions).flat_map(move |(rule, condition)| {
        parts_of(value, &rule.path).into_iter().map(move |part| (rule, condition, part))
    })
}

impl DomainRule {
    pub(super) fn judge(&self, verdict: Value) -> Result<()> {
        if verdict == Value::Bool(false) { Err(self.violation.clone()) } else { Ok(()) }
    }
}

impl<'a> Cx<'a> {
    /// Whether a replica takes a check for met. Its routines have had the first writer's rights, which they
    /// can't have here, and may read tables that the replica has yet to fill.
    pub(super) fn waives(self, check: &Expr) -> bool {
        let env = self.run.env;
        env.access().is_replica()
            && env.confines_code()
            && check.any(&mut |part| part.as_routine().is_some())
    }

    /// For rules that may wait. A computation remembers what it waited for, so each part gets its own.
    pub(super) async fn constrain(
        self,
        rules: &'a [DomainRule],
        conditions: &'a [Expr],
        value: Value,
    ) -> Result<Value> {
        for (rule, condition, part) in
            tests(rules, conditions, &value).filter(|it| !self.waives(it.1))
        {
            rule.judge(self.eval_in(condition, None, part).await?)?;
        }
        Ok(value)
    }
}
