//! Assignments to variables and to their fields and elements. One that fails changes nothing, since
//! a handler may go on to use the variable.

use std::sync::Arc;

use baton_catalog::Declared;
use baton_query::Shape;
use baton_values::meter::metered;
use baton_values::{Result, SqlError, Type, Value, set_element, sql_error, subscript, to_text};

use super::{Machine, Operand};
use crate::layout::Layout;
use crate::program::{Declaration, Destination, Part, PieceId, Slot, Target};
use crate::{Host, Planned, Program};

/// What is left to do of an assignment to a part of a variable.
struct Descent<'a> {
    variable: &'a Declaration,
    path: &'a [Part],
    subscripts: std::vec::IntoIter<Operand>,
    operand: Operand,
}

impl<H: Host> Machine<H> {
    /// Takes a value and stores it, unless that may wait.
    #[inline]
    pub(super) fn store_now(&mut self, host: &H, program: &Program, to: &Target) -> Result<bool> {
        let Some((ty, field)) = self.plain_part(program, to) else { return Ok(false) };
        if !self.stack.last().is_some_and(|it| it.converts_at_once(ty)) {
            return Ok(false);
        }
        let value = self.pop().into_scalar(host.env(), ty)?;
        match (&to.path[..], &mut self.values[to.slot]) {
            ([], _) => self.put(program, to.slot, value)?,
            (_, Value::Record(row)) => Arc::make_mut(row).fields[field] = value,
            _ => {
                let index = self.pop_as(host, Type::Int4)?;
                set_element(&mut self.values[to.slot], &index, value)?;
            }
        }
        Ok(true)
    }

    /// The type of a variable, or of one element or field of it that no domain's rule covers. A field
    /// comes with its position.
    #[inline]
    fn plain_part(&self, program: &Program, to: &Target) -> Option<(Declared, usize)> {
        let whole = program.variables[to.slot].ty;
        match &to.path[..] {
            [] => Some((whole, 0)),
            _ if whole.domain.is_some() => None,
            [Part::Element] if matches!(whole.ty, Type::Array(_)) => {
                Some(((whole.ty.element()?, whole.typmod).into(), 0))
            }
            [Part::Field(name)] if !self.values[to.slot].is_null() => {
                let of_type = || self.row_types.iter().find(|it| Type::Composite(it.0) == whole.ty);
                let layout = self.layouts[to.slot].as_ref().or_else(|| Some(&of_type()?.1))?;
                layout.position(name).map(|at| (layout.fields[at], at))
            }
            _ => None,
        }
    }

    #[inline]
    fn put(&mut self, program: &Program, slot: Slot, value: Value) -> Result<()> {
        let Declaration { name, not_null, .. } = &program.variables[slot];
        if *not_null && value.is_null() {
            return Err(sql_error!(
                NULL_VALUE_NOT_ALLOWED,
                "null value cannot be assigned to variable \"{name}\" declared NOT NULL"
            ));
        }
        self.outdated.retain(|it| *it != slot);
        self.values[slot] = value;
        Ok(())
    }

    pub(super) fn store_subject(&mut self, slot: Slot) -> Result<()> {
        let Operand { value, ty, .. } = self.pop();
        let known = self.layouts[slot].take().filter(|layout| layout.fields[0].ty == ty);
        let layout = known
            .unwrap_or_else(|| Layout::of_shape(&Shape::from([(super::SUBJECT_FIELD.into(), ty)])));
        self.values[slot] = layout.record(vec![value])?;
        self.layouts[slot] = Some(layout);
        Ok(())
    }

    /// Takes the target's subscripts.
    pub(super) async fn store(
        &mut self,
        host: &H,
        program: &Program,
        &Target { slot, ref path }: &Target,
        operand: Operand,
    ) -> Result<()> {
        let variable = &program.variables[slot];
        if !path.is_empty() {
            let count = path.iter().filter(|part| **part == Part::Element).count();
            let descent =
                Descent { variable, path, subscripts: self.pop_many(count).into_iter(), operand };
            // While nothing else refers to the value, it is changed in place.
            let (mut value, layout) =
                (std::mem::take(&mut self.values[slot]), self.layouts[slot].clone());
            let stored =
                Box::pin(self.store_part(host, &mut value, variable.ty, layout, descent)).await;
            self.values[slot] = value;
            return stored;
        }
        let from = operand.ty;
        let value = self.convert(host, operand, variable.ty).await?;
        let layout = match (&value, from) {
            _ if variable.ty.ty != Type::Record => None,
            (Value::Record(_), Type::Composite(oid)) => Some(self.row_type(host, oid).await?),
            (Value::Record(record), _) => Some(self.layout_of(&record.shape)),
            _ => None,
        };
        self.put(program, slot, value)?;
        self.layouts[slot] = layout;
        Ok(())
    }

    /// A row that comes from another variable keeps the modifiers of its fields.
    fn layout_of(&self, shape: &Shape) -> Arc<Layout> {
        let known = self.layouts.iter().flatten().find(|it| Arc::ptr_eq(&it.shape, shape));
        known.cloned().unwrap_or_else(|| Layout::of_shape(shape))
    }

    /// A `record` that has been given an expression's value keeps the domains of that expression's fields.
    pub(super) fn adopt_domains(&mut self, slot: Slot, piece: PieceId) {
        let (Some(layout), Some(bound)) = (&self.layouts[slot], self.last_bound(piece)) else {
            return;
        };
        let declared = bound.plan.prepared().record_fields();
        let pairs = || layout.fields.iter().zip(declared);
        let is_news =
            |(had, has): (&Declared, &Declared)| had.domain.is_none() && has.domain.is_some();
        if declared.len() == layout.fields.len() && pairs().any(is_news) {
            let fields =
                pairs().map(|pair| if is_news(pair) { *pair.1 } else { *pair.0 }).collect();
            self.layouts[slot] =
                Some(Arc::new(Layout { shape: layout.shape.clone(), fields, ty: layout.ty }));
        }
    }

    /// `place` has the type `ty`, and that `layout` if it is a `record` variable.
    async fn store_part(
        &mut self,
        host: &H,
        place: &mut Value,
        ty: Declared,
        layout: Option<Arc<Layout>>,
        mut descent: Descent<'_>,
    ) -> Result<()> {
        let layout = match (ty.ty, &*place) {
            (Type::Composite(oid), _) => Some(self.row_type(host, oid).await?),
            (_, Value::Record(record)) => layout.or_else(|| Some(Layout::of_shape(&record.shape))),
            _ => None,
        };
        let may_nest = layout.as_ref().is_some_and(|layout| layout.has_untyped_rows());
        let before = (ty.domain.is_some() || place.is_null() || may_nest).then(|| place.clone());
        let stored = async {
            match descent.path.split_off_first().expect("a part is left") {
                Part::Field(name) => {
                    let (field, ty) =
                        field_of(place, ty.ty, layout.as_deref(), name, descent.variable)?;
                    self.descend(host, field, ty, descent).await?;
                }
                Part::Element => self.store_in_array(host, place, ty, descent).await?,
            }
            if may_nest {
                place.clone().checked()?;
            }
            if ty.domain.is_some() { Box::pin(host.check_domain(place, ty)).await } else { Ok(()) }
        };
        stored.await.inspect_err(|_| before.into_iter().for_each(|before| *place = before))
    }

    async fn descend(
        &mut self,
        host: &H,
        place: &mut Value,
        ty: Declared,
        descent: Descent<'_>,
    ) -> Result<()> {
        if !descent.path.is_empty() {
            return Box::pin(self.store_part(host, place, ty, None, descent)).await;
        }
        let operand = match descent.operand {
            // Only a whole variable takes an anonymous row field by field.
            Operand { value: row @ Value::Record(_), ty: Type::Record, .. }
                if ty.ty.relation().is_some() =>
            {
                host.env().note_revised(baton_model::Level::THIRD);
                let text = metered(|| Result::<_>::Ok(to_text(host.env(), Type::Record, &row)))?;
                Operand::new(text.into(), Type::Unknown)
            }
            operand => operand,
        };
        *place = self.convert(host, operand, ty).await?;
        Ok(())
    }

    async fn store_in_array(
        &mut self,
        host: &H,
        array: &mut Value,
        Declared { ty, typmod, .. }: Declared,
        mut descent: Descent<'_>,
    ) -> Result<()> {
        let element = match ty.element() {
            Some(_) if descent.path.first() == Some(&Part::Element) => {
                return Err(SqlError::unsupported("an array of more than one dimension"));
            }
            Some(_) if !matches!(ty, Type::Array(_)) => {
                return Err(SqlError::unsupported("assigning to an item of a vector"));
            }
            Some(element) => element,
            None if ty == Type::Jsonb => {
                return Err(SqlError::unsupported("assigning to a subscript of jsonb"));
            }
            None => return Err(sql_error!(DATATYPE_MISMATCH, "cannot subscript type {ty}")),
        };
        let index = descent.subscripts.next().expect("each element has its subscript");
        let index = index.into_scalar(host.env(), Type::Int4.into())?;
        let mut item = subscript(array, &index);
        self.descend(host, &mut item, (element, typmod).into(), descent).await?;
        set_element(array, &index, item)
    }

    /// Without a `row`, the variables or their fields become NULL.
    pub(super) async fn store_row(
        &mut self,
        host: &H,
        program: &Program,
        into: &Destination,
        layout: &Arc<Layout>,
        row: Option<Vec<Value>>,
    ) -> Result<()> {
        match *into {
            Destination::Row(slot) if program.variables[slot].ty.ty == Type::Record => {
                self.put(program, slot, layout.record(row.unwrap_or_else(|| layout.nulls()))?)?;
                self.layouts[slot] = Some(layout.clone());
            }
            Destination::Row(slot) => {
                let ty = program.variables[slot].ty.ty;
                let wanted = self.row_type(host, ty.relation().expect("it is a row")).await?;
                let row = match row {
                    Some(row) => {
                        self.convert_row(host, layout.fields.iter().copied(), row, &wanted).await?
                    }
                    None => wanted.record(wanted.nulls())?,
                };
                self.store(host, program, &slot.into(), Operand::new(row, ty)).await?;
            }
            Destination::Each(ref targets) => {
                let mut columns = row.into_iter().flatten().zip(layout.fields.iter().copied());
                for target in targets {
                    let (value, ty) = columns.next().unwrap_or((Value::Null, Type::Unknown.into()));
                    self.store(host, program, target, Operand::new(value, ty)).await?;
                }
            }
        }
        Ok(())
    }
}

/// A field of a row, with its type. A row that was NULL gets NULL in every field.
fn field_of<'v>(
    row: &'v mut Value,
    ty: Type,
    layout: Option<&Layout>,
    field: &str,
    Declaration { name, .. }: &Declaration,
) -> Result<(&'v mut Value, Declared)> {
    let layout = layout.ok_or_else(|| match ty {
        Type::Record => baton_query::unassigned_record(name),
        _ => sql_error!(DATATYPE_MISMATCH, "cannot assign to field \"{field}\" of type {ty}"),
    })?;
    let at = layout.position(field).ok_or_else(|| baton_query::no_such_field(name, field))?;
    if row.is_null() {
        *row = layout.record(layout.nulls())?;
    }
    let Value::Record(record) = row else { unreachable!("a value with fields is a record") };
    Ok((&mut Arc::make_mut(record).fields[at], layout.fields[at]))
}
