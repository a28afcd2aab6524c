//! `nextval` and its family.
//!
//! Each takes a sequence's name as text too. A bare literal picks that form, whose look-up is
//! served by the catalog's cache, where `regclass` would read the list of all relations.

use std::sync::Arc;

use baton_catalog::{Identity, OrSqlError, Privileges, Relation, Sequence, to_sql_error};
use baton_syntax::read_name;
use baton_transactions::{Error, SequenceState, TableLock, Wait};
use baton_values::{Oid, Result, SqlState, Value, sql_error};

use super::{Environment, declare_functions};

declare_functions! {
    nextval(RegClass) -> Int8, Volatile;
    nextval(Text) -> Int8, Volatile;
    currval(RegClass) -> Int8, Volatile;
    currval(Text) -> Int8, Volatile;
    setval(RegClass, Int8) -> Int8, Volatile;
    setval(Text, Int8) -> Int8, Volatile;
    setval(RegClass, Int8, Bool) -> Int8, Volatile;
    setval(Text, Int8, Bool) -> Int8, Volatile;
    lastval() -> Int8, Volatile;
}

/// Either will do.
const TO_DRAW: Privileges = Privileges::USAGE.union(Privileges::UPDATE);

impl Environment {
    pub(super) async fn call_sequence_function(&self, name: &str, args: &[Value]) -> Result<Value> {
        let sequence = match args.first() {
            Some(Value::Int(oid)) => self.sequence(*oid as Oid).await?,
            Some(text) => self.sequence_named(text.as_str()).await?,
            None => {
                let last = self.session.drawn.borrow().last_sequence();
                let last = last.filter(|oid| self.access.refuse_anothers_temporary(*oid).is_ok());
                let last = last.ok_or_else(|| self.not_yet_defined("lastval"))?;
                let found = self.access.by_oid(last, TableLock::RowExclusive, Wait::Block).await?;
                as_sequence(found.ok_or_else(|| self.not_yet_defined("lastval"))?)?
            }
        };
        let any_of = match name {
            "nextval" => TO_DRAW,
            "setval" => Privileges::UPDATE,
            _ => Privileges::USAGE | Privileges::SELECT,
        };
        self.access.require_any(
            self.access.role(),
            any_of,
            &Relation::Sequence(sequence.clone()),
        )?;
        Ok(Value::Int(match name {
            "nextval" => self.draw(&sequence).await?,
            "setval" => {
                let is_called = args.get(2).is_none_or(Value::is_true);
                self.set_value(&sequence, args[1].as_int(), is_called).await?
            }
            _ => {
                let drawn = self.session.drawn.borrow().current(sequence.oid);
                let what = || format!("currval of sequence \"{}\"", sequence.name);
                drawn.ok_or_else(|| self.not_yet_defined(&what()))?
            }
        }))
    }

    /// A guest knows only what its errand has drawn.
    fn not_yet_defined(&self, what: &str) -> baton_values::SqlError {
        self.require_own_session("an earlier transaction's currval").err().unwrap_or_else(|| {
            sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "{what} is not yet defined in this session"
            )
        })
    }

    pub(super) async fn draw_default(&self, oid: Oid, identity: Option<Identity>) -> Result<i64> {
        let sequence = self.sequence(oid).await?;
        if identity.is_none() {
            let relation = Relation::Sequence(sequence.clone());
            self.access.require_any(self.access.role(), TO_DRAW, &relation)?;
        }
        self.draw(&sequence).await
    }

    /// Text is a name, even if it is all digits. But a parameter of no stated type arrives as text
    /// too, where PostgreSQL would take a `regclass`, so digits that name nothing are an OID.
    async fn sequence_named(&self, text: &str) -> Result<Arc<Sequence>> {
        let name = read_name(&self.database.name, text)?;
        match self.access.relation(name.qualifier(), &name.name, TableLock::RowExclusive).await {
            Err(error) if error.state == SqlState::UNDEFINED_TABLE => match text.parse() {
                Ok(oid) => self.sequence(oid).await,
                Err(_) => Err(error),
            },
            found => as_sequence(found?),
        }
    }

    async fn sequence(&self, oid: Oid) -> Result<Arc<Sequence>> {
        self.access.refuse_anothers_temporary(oid)?;
        let found = self.access.by_oid(oid, TableLock::RowExclusive, Wait::Block).await?;
        as_sequence(found.ok_or_else(|| sql_error!(UNDEFINED_TABLE, "no relation has OID {oid}"))?)
    }

    async fn draw(&self, sequence: &Sequence) -> Result<i64> {
        self.require_right_to_change(sequence, "nextval()")?;
        let value = self.connection.next_value(&sequence.counter()).await.map_err(|error| {
            let (end, limit) = match sequence.increment > 0 {
                true => ("maximum", sequence.max),
                false => ("minimum", sequence.min),
            };
            match error {
                Error::SequenceExhausted => sql_error!(
                    SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
                    "nextval: reached {end} value of sequence \"{}\" ({limit})",
                    sequence.name
                ),
                other => to_sql_error(other),
            }
        })?;
        self.session.drawn.borrow_mut().draw(sequence.oid, value);
        Ok(value)
    }

    async fn set_value(
        &self,
        sequence: &Sequence,
        last_value: i64,
        is_called: bool,
    ) -> Result<i64> {
        self.require_right_to_change(sequence, "setval()")?;
        self.require_first_run("setval()")?;
        let Sequence { min, max, .. } = *sequence;
        if !(min..=max).contains(&last_value) {
            return Err(sql_error!(
                NUMERIC_VALUE_OUT_OF_RANGE,
                "setval: value {last_value} is out of bounds for sequence \"{}\" ({min}..{max})",
                sequence.name
            ));
        }
        let state = SequenceState { last_value, is_called };
        self.connection.set_value(&sequence.counter(), state).await.or_sql()?;
        if is_called {
            self.session.drawn.borrow_mut().set(sequence.oid, last_value);
        }
        Ok(last_value)
    }

    pub(super) async fn sequence_rows(&self, sequence: &Sequence) -> Result<Vec<Vec<Value>>> {
        let state = self.sequence_state(sequence).await?.ok_or_else(|| {
            sql_error!(UNDEFINED_TABLE, "sequence \"{}\" has been dropped", sequence.name)
        })?;
        Ok(vec![vec![state.last_value.into(), 0.into(), state.is_called.into()]])
    }

    /// Where a sequence stands now, unless it has been dropped. No reader's lock keeps it from
    /// getting another counter, after which the old one reads as unused.
    pub async fn sequence_state(&self, sequence: &Sequence) -> Result<Option<SequenceState>> {
        let mut counter = sequence.counter();
        loop {
            let state = self.connection.sequence_state(&counter).await.or_sql()?;
            match self.access.peek_at(sequence.oid).await? {
                Some(Relation::Sequence(now)) if now.counter() != counter => {
                    counter = now.counter()
                }
                now => return Ok(now.map(|_| state)),
            }
        }
    }
}

fn as_sequence(relation: Relation) -> Result<Arc<Sequence>> {
    match relation {
        Relation::Sequence(sequence) => Ok(sequence),
        other => Err(sql_error!(WRONG_OBJECT_TYPE, "\"{}\" is not a sequence", other.name)),
    }
}
