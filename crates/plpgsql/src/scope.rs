//! Which variable a name stands for at each place in a body.

use std::sync::Arc;

use baton_catalog::Declared;
use baton_query::{Variable, Variables};
use baton_syntax::plpgsql::Conflicts;
use baton_values::meter::spend;
use baton_values::{Text, Value};

use crate::Program;
use crate::layout::Layout;
use crate::program::Slot;

/// The names that are in sight somewhere, by the position of the last one to be declared.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Scope(Option<usize>);

/// All of a body's names. Each points to the one before it in its scope.
#[derive(Debug, Default)]
pub(crate) struct Names(Vec<(Scope, Entry)>);

#[derive(Debug)]
pub(crate) enum Entry {
    /// The start of a block or a loop, with its label.
    Start(Option<Text>),
    Variable(Text, Slot),
}

impl Names {
    pub fn add(&mut self, scope: &mut Scope, entry: Entry) {
        self.0.push((*scope, entry));
        *scope = Scope(Some(self.0.len() - 1));
    }

    /// The innermost comes first.
    fn visible(&self, scope: Scope) -> impl Iterator<Item = &Entry> {
        let at = |scope: Scope| scope.0.map(|at| &self.0[at]);
        std::iter::successors(at(scope), move |(before, _)| at(*before)).map(|(_, entry)| entry)
    }
}

impl Program {
    /// The variable that a dotted name starts with, and how many of its parts name that variable.
    /// One without fields is passed over if more parts follow, since `a.b` may then mean a label.
    pub(crate) fn find(&self, scope: Scope, parts: &[Text]) -> Option<(Slot, usize)> {
        let fits = |slot: Slot, used| parts.len() == used || self.variables[slot].ty.ty.is_row();
        let mut behind_label = None;
        for entry in self.names.visible(scope) {
            spend(1);
            match *entry {
                Entry::Variable(ref name, slot) if *name == parts[0] && fits(slot, 1) => {
                    return Some((slot, 1));
                }
                Entry::Variable(ref name, slot) if Some(name) == parts.get(1) && fits(slot, 2) => {
                    behind_label.get_or_insert(slot);
                }
                Entry::Variable(..) => {}
                Entry::Start(ref label) => {
                    if let Some(slot) = behind_label.take()
                        && label.as_ref() == parts.first()
                    {
                        return Some((slot, 2));
                    }
                }
            }
        }
        None
    }
}

/// The variables that one piece of SQL can name, as they are now.
pub(crate) struct InSight<'a> {
    pub program: &'a Program,
    pub scope: Scope,
    pub values: &'a [Value],
    pub layouts: &'a [Option<Arc<Layout>>],
}

impl Variables for InSight<'_> {
    fn find(&self, name: &[Text]) -> Option<Variable> {
        let (slot, parts) = self.program.find(self.scope, name)?;
        let layout = self.layouts.get(slot).and_then(Option::as_ref);
        let shape = layout.map(|it| (it.shape.clone(), it.fields.clone()));
        Some(Variable { slot, parts, ty: self.program.variables[slot].ty, shape })
    }

    fn table(&self, name: &str) -> Option<Variable> {
        let &(_, slot) = self.program.signature.tables.iter().find(|(table, _)| table == name)?;
        Some(Variable { slot, parts: 1, ty: self.program.variables[slot].ty, shape: None })
    }

    fn conflicts(&self) -> Conflicts {
        self.program.conflicts
    }

    fn values(&self) -> &[Value] {
        self.values
    }
}

/// The values of an `EXECUTE`'s `USING`, which have only numbers.
#[derive(Default)]
pub(crate) struct Using {
    pub values: Vec<Value>,
    pub types: Vec<Declared>,
    /// The names of the last values, which are a trigger's transition tables.
    pub tables: Vec<Text>,
}

impl Using {
    fn numbered(&self) -> &[Value] {
        &self.values[..self.values.len() - self.tables.len()]
    }
}

impl Variables for Using {
    fn find(&self, name: &[Text]) -> Option<Variable> {
        let slot = name[0].strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)?;
        let shape = match self.numbered().get(slot)? {
            Value::Record(record) => Some((record.shape.clone(), Vec::new())),
            _ => None,
        };
        Some(Variable { slot, parts: 1, ty: self.types[slot], shape })
    }

    fn table(&self, name: &str) -> Option<Variable> {
        let slot = self.numbered().len() + self.tables.iter().position(|table| table == name)?;
        Some(Variable { slot, parts: 1, ty: self.types[slot], shape: None })
    }

    fn conflicts(&self) -> Conflicts {
        Conflicts::UseColumn
    }

    fn values(&self) -> &[Value] {
        &self.values
    }
}
