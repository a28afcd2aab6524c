//! The loops that go through something: numbers, an array, a statement's rows or a cursor's.

use std::sync::Arc;

use baton_syntax::Movement;
use baton_values::{Array, Reshape, Result, Text, Type, Value, sql_error};

use super::rows::Rows;
use super::statements::returns_no_rows;
use super::{Enclosure, Machine, Operand};
use crate::layout::Layout;
use crate::program::{Address, Destination, Slot};
use crate::{Host, Program};

/// PostgreSQL reads so many rows before a loop's first turn, and then so many at a time. That shows
/// in which rows a `FOR UPDATE` has locked before the loop's own steps change them. Where the
/// transaction could end, it reads one row for each turn.
const FIRST_BATCH: usize = 10;
const LATER_BATCHES: usize = 50;

pub(crate) struct Loop {
    course: Course,
    has_turned: bool,
}

enum Course {
    Count { next: i64, last: i64, step: i64 },
    Elements { array: Arc<Array>, ty: Type, next: usize },
    Rows(Box<Rows>),
    Cursor(Text),
}

/// One with no turns left.
impl Default for Loop {
    fn default() -> Self {
        Self { course: Course::Count { next: 1, last: 0, step: 1 }, has_turned: false }
    }
}

impl Loop {
    /// Reads the rest of its rows, so that it can go on in another transaction.
    pub async fn hold(&mut self, host: &impl Host) -> Result<()> {
        let env = host.env();
        match &mut self.course {
            Course::Rows(rows) if rows.has_changes => Err(sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot perform transaction commands inside a cursor loop that is not read-only"
            )),
            Course::Rows(rows) => rows.hold_all(env).await,
            Course::Cursor(name) => host.hold_cursor(name).await,
            Course::Count { .. } | Course::Elements { .. } => Ok(()),
        }
    }

    /// Those of the values that it has yet to give.
    pub fn list_types(&self, types: &mut Vec<Type>) {
        match &self.course {
            Course::Elements { ty, .. } => types.push(*ty),
            Course::Rows(rows) => types.extend(rows.types()),
            Course::Count { .. } | Course::Cursor(_) => {}
        }
    }

    /// Like [`Reshape::apply`]. Rows that have outlasted their statement can't be refitted.
    pub fn refit(&mut self, reshape: &Reshape) -> bool {
        match &mut self.course {
            Course::Elements { array, ty, next } if ty.is_row() => {
                let mut rest = Arc::make_mut(array).items.iter_mut().skip(*next);
                rest.all(|item| reshape.apply(item, *ty))
            }
            Course::Rows(rows) if rows.is_held() => rows.types().all(|ty| ty.relation().is_none()),
            _ => true,
        }
    }

    /// Says whether it went round at all.
    pub fn end(self, host: &impl Host) -> Result<bool> {
        if let Course::Cursor(name) = &self.course {
            host.close_cursor(name)?;
        }
        Ok(self.has_turned)
    }
}

impl<H: Host> Machine<H> {
    fn start_loop(&mut self, course: Course) -> Result<()> {
        self.enclosures.push(Enclosure::Loop(Loop { course, has_turned: false }));
        Ok(())
    }

    #[inline]
    fn innermost_loop(&mut self) -> &mut Loop {
        match self.enclosures.last_mut() {
            Some(Enclosure::Loop(innermost)) => innermost,
            _ => unreachable!("a turn starts right within its loop"),
        }
    }

    pub(super) fn start_count(&mut self, host: &H, reverse: bool) -> Result<()> {
        let mut number = |what: &str| match self.pop_as(host, Type::Int4)? {
            Value::Int(number) => Ok(number),
            _ => Err(sql_error!(NULL_VALUE_NOT_ALLOWED, "{what} of FOR loop cannot be null")),
        };
        let (step, last, next) =
            (number("BY value")?, number("upper bound")?, number("lower bound")?);
        if step <= 0 {
            let message = "BY value of FOR loop must be greater than zero";
            return Err(sql_error!(INVALID_PARAMETER_VALUE, "{message}"));
        }
        self.start_loop(Course::Count { next, last, step: if reverse { -step } else { step } })
    }

    pub(super) fn start_elements(&mut self) -> Result<()> {
        match self.pop() {
            Operand { value: Value::Array(array), ty, .. } => {
                let ty = ty.element().expect("an array has elements");
                self.start_loop(Course::Elements { array, ty, next: 0 })
            }
            Operand { value: Value::Null, .. } => {
                Err(sql_error!(NULL_VALUE_NOT_ALLOWED, "FOREACH expression must not be null"))
            }
            Operand { ty, .. } => Err(sql_error!(
                DATATYPE_MISMATCH,
                "FOREACH expression must yield an array, not type {ty}"
            )),
        }
    }

    pub(super) fn start_rows(&mut self, rows: Rows) -> Result<()> {
        self.position.sql.take();
        rows.layout.as_ref().ok_or_else(returns_no_rows)?;
        self.start_loop(Course::Rows(Box::new(rows)))
    }

    pub(super) fn start_fetching(&mut self, program: &Program, cursor: Slot) -> Result<()> {
        self.start_loop(Course::Cursor(self.cursor_name(program, cursor)?))
    }

    /// Starts the next turn, if the loop counts.
    #[inline]
    pub(super) fn count_now(&mut self, into: &Destination, done: Address) -> bool {
        let (
            Loop { course: Course::Count { next, last, step }, has_turned },
            Destination::Each(into),
        ) = (self.innermost_loop(), into)
        else {
            return false;
        };
        let number = *next;
        if (*last - number) * step.signum() < 0 {
            self.next = done;
        } else {
            (*next, *has_turned) = (number + *step, true);
            self.set_integer(into[0].slot, number);
        }
        true
    }

    pub(super) async fn turn(
        &mut self,
        host: &H,
        program: &Program,
        into: &Destination,
        done: Address,
    ) -> Result<()> {
        let &mut Loop { ref mut course, has_turned } = self.innermost_loop();
        let goes_on = match course {
            Course::Count { .. } => unreachable!("counting doesn't wait"),
            &mut Course::Elements { ref array, ty, ref mut next } => {
                *next += 1;
                let element = array.items.get(*next - 1).cloned();
                let goes_on = element.is_some();
                if let Some(value) = element {
                    self.store_element(host, program, into, Operand::new(value, ty)).await?;
                }
                goes_on
            }
            Course::Rows(rows) => {
                if !(program.signature.may_commit && host.may_end_transaction()) {
                    let count = if has_turned { LATER_BATCHES } else { FIRST_BATCH };
                    rows.read_ahead(host.env(), count).await?;
                }
                let (row, layout) =
                    (rows.next(host.env()).await?, rows.layout.clone().expect("it has rows"));
                let goes_on = row.is_some();
                // With no rows at all, the variables become NULL.
                if goes_on || !has_turned {
                    self.store_row(host, program, into, &layout, row).await?;
                }
                goes_on
            }
            Course::Cursor(name) => {
                let moved = Box::pin(host.move_cursor(name, Movement::By(1))).await?;
                let goes_on = moved.row.is_some();
                self.store_fetched(host, program, into, moved).await?;
                goes_on
            }
        };
        match goes_on {
            true => self.innermost_loop().has_turned = true,
            false => self.next = done,
        }
        Ok(())
    }

    async fn store_element(
        &mut self,
        host: &H,
        program: &Program,
        into: &Destination,
        element: Operand,
    ) -> Result<()> {
        let (shape, fields) = match (into, &element.value) {
            (&Destination::Row(slot), _) => {
                return self.store(host, program, &slot.into(), element).await;
            }
            (Destination::Each(targets), _) if let [only] = &targets[..] => {
                if only.path.is_empty() && program.variables[only.slot].ty.ty.element().is_some() {
                    let message = "FOREACH loop variable must not be of an array type";
                    return Err(sql_error!(DATATYPE_MISMATCH, "{message}"));
                }
                return self.store(host, program, only, element).await;
            }
            (_, Value::Record(record)) => (record.shape.clone(), record.fields.clone()),
            (_, Value::Null) => Default::default(),
            _ => return Err(super::convert::not_composite()),
        };
        self.store_row(host, program, into, &Layout::of_shape(&shape), Some(fields)).await
    }
}
