//! A function in FROM.

use baton_syntax::Name;
use baton_syntax::ast::{self, CallForm};
use baton_values::{Comparison, Result, Text, Type, sql_error};

use super::call::{function_name, session_shape};
use super::json::record_source;
use super::routine::Callee;
use super::scope::{Item, Source};
use super::{Binder, MAX_COLUMNS, Output, refuse};
use crate::derived_name;
use crate::plan::{Derived, Expr, Kind, Node, Op, Operator, RoutineCall, SetCall, Slot};
use crate::speller::notes::Field;

/// A function's rows, before their columns have slots.
struct Rows {
    node: Node,
    columns: Vec<Output>,
    /// What the item's own name stands for, unless that is a record of its columns.
    whole: Option<Expr>,
}

fn plain(name: &str, expr: Expr) -> Output {
    Output { name: name.into(), expr, origin: None }
}

impl Binder<'_, '_> {
    pub(super) fn function_item(
        &mut self,
        written: &ast::Expr,
        with_ordinality: bool,
        alias: Option<&ast::Alias>,
    ) -> Result<(Node, Item)> {
        let call = match written {
            ast::Expr::Call(call)
                if call.form == CallForm::Plain && !call.has_aggregate_clause() =>
            {
                Some((call, self.callee(call)?))
            }
            _ => None,
        };
        let function = derived_name(written);
        let own_name = alias.map_or(&function, |alias| &alias.name);
        let ordinality = with_ordinality.then(|| self.new_slot(Source::Input));
        let defined = alias.filter(|alias| !alias.types.is_empty());
        if with_ordinality && defined.is_some() {
            let message = "WITH ORDINALITY cannot be used with a column definition list";
            return Err(sql_error!(SYNTAX_ERROR, "{message}"));
        }
        let Rows { node, mut columns, whole } = match call {
            Some((_, Callee::Routine(value))) => {
                self.routine_rows(value, own_name, defined, ordinality)?
            }
            Some((call, Callee::BuiltIn(args))) => {
                let name = function_name(&call.name)?;
                let args = args.map_or_else(|| self.arguments(call), Ok)?;
                if let Some(source) = record_source(name) {
                    let (node, columns) = self.json_records(source, args, alias)?;
                    Rows { node, columns, whole: None }
                } else {
                    refuse([(defined.is_some(), "a column definition list")])?;
                    if call.is_variadic
                        && baton_values::function_kind(name)
                            == Some(baton_values::FunctionKind::Scalar)
                    {
                        let value = self.spread(name, args)?;
                        self.one_row(value, own_name, ordinality)?
                    } else {
                        self.built_in_rows(name, args, own_name, ordinality)?
                    }
                }
            }
            None => {
                refuse([(defined.is_some(), "a column definition list")])?;
                let value = self.expr(written)?;
                self.one_row(value, own_name, ordinality)?
            }
        };
        // A list of aliases would name other columns if one of these were dropped.
        for column in columns.iter().take(alias.map_or(0, |alias| alias.columns.len())) {
            self.note_read(column, false);
        }
        let node = self.computed_columns(node, &mut columns);
        columns.extend(ordinality.map(|slot| plain("ordinality", Expr::slot(slot, Type::Int8))));

        let whole = whole.filter(|_| !with_ordinality);
        Ok((node, Item { whole, ..Item::new(Some(function), columns) }))
    }

    /// The rows in an array of a composite type, as if they were a table.
    pub(super) fn array_item(&mut self, array: Expr, name: &str) -> Result<(Node, Item)> {
        let Rows { node, mut columns, .. } =
            self.built_in_rows("unnest", vec![array], name, None)?;
        let node = self.computed_columns(node, &mut columns);
        Ok((node, Item::new(Some(name.into()), columns)))
    }

    fn computed_columns(&mut self, rows: Node, columns: &mut [Output]) -> Node {
        let mut values = Vec::new();
        for column in columns.iter_mut().filter(|it| !super::stored::is_dropped(it)) {
            self.compute(&mut column.expr, Source::Input, &mut values);
        }
        rows.extend(values).derived(Derived { is_function: true, ..Derived::default() })
    }

    /// Runs set-returning calls side by side. Each comes with a stand-in for its rows, and gets a slot.
    pub(super) fn rows_of(
        &mut self,
        sets: Vec<(SetCall, Expr)>,
        ordinality: Option<Slot>,
    ) -> (Node, Vec<Expr>) {
        let in_slot = |(call, row): (SetCall, Expr)| {
            let slot = self.new_slot(Source::Input);
            ((slot, call), Expr { kind: Kind::Slot(slot), ..row })
        };
        let (calls, rows) = sets.into_iter().map(in_slot).unzip();
        (Node::single().then(Operator::Expand { calls, ordinality }), rows)
    }

    fn one_row(&mut self, mut value: Expr, name: &str, ordinality: Option<Slot>) -> Result<Rows> {
        let mut values = Vec::from_iter(ordinality.map(|it| (it, Expr::constant(1, Type::Int8))));
        self.compute(&mut value, Source::Input, &mut values);
        let columns = self.columns_of(&value, name)?;
        Ok(Rows { node: Node::single().extend(values), columns, whole: Some(value) })
    }

    fn built_in_rows(
        &mut self,
        function: &str,
        args: Vec<Expr>,
        own_name: &str,
        ordinality: Option<Slot>,
    ) -> Result<Rows> {
        match (function, &args[..]) {
            ("pg_stat_get_activity", [pid]) => return self.activity(pid.clone(), ordinality),
            ("pg_show_all_settings", []) => {
                return self.view_behind(function, "pg_settings", ordinality.is_some());
            }
            _ => {}
        }
        if !super::call::returns_set(function) {
            let value = self.scalar(function, args)?;
            let mut rows = self.one_row(value, own_name, ordinality)?;
            if let Some(row) = rows.whole.take_if(|_| session_shape(function).is_some()) {
                rows.columns = self.fields(&row)?;
            }
            return Ok(rows);
        }
        // `unnest(a, b)` is `unnest(a)` beside `unnest(b)`.
        let is_zip = function == "unnest" && args.len() > 1;
        let lists =
            if is_zip { args.into_iter().map(|arg| vec![arg]).collect() } else { vec![args] };
        let sets = lists.into_iter().map(|args| self.set_call(function, args));
        let sets = sets.collect::<Result<Vec<_>>>()?;
        let named = sets[0].0.function.as_ref().map_or(&[][..], |function| function.columns);
        let (node, mut rows) = self.rows_of(sets, ordinality);
        let mut columns = Vec::new();
        for row in &rows {
            columns.extend(match named {
                [] if session_shape(function).is_some() => self.fields(row)?,
                [] => self.columns_of(row, if is_zip { function } else { own_name })?,
                [(name, _)] => vec![plain(name, row.clone())],
                _ => self.fields(row)?,
            });
        }
        Ok(Rows { node, columns, whole: rows.pop().filter(|_| !is_zip && named.len() < 2) })
    }

    /// In PostgreSQL the view reads the function.
    fn view_behind(&mut self, function: &str, view: &str, is_unusual: bool) -> Result<Rows> {
        let is_unusual = is_unusual || self.is_in_stored_text() || self.is_recording();
        refuse([(is_unusual, &format!("this use of {function}"))])?;
        let view = Name { schema: Some("pg_catalog".into()), ..Name::unqualified(view) };
        let (node, Item { columns, .. }) = self.relation_item(&view, ast::Span::default(), None)?;
        Ok(Rows { node, columns, whole: None })
    }

    /// The row of `pg_stat_activity` that has this ID, or all for NULL.
    fn activity(&mut self, pid: Expr, ordinality: Option<Slot>) -> Result<Rows> {
        let is_unusual = ordinality.is_some() || pid.is_volatile();
        let Rows { node, columns, .. } =
            self.view_behind("pg_stat_get_activity", "pg_stat_activity", is_unusual)?;
        let own = columns.iter().find(|it| it.name == "pid").expect("the view has it").expr.clone();
        let wanted = Expr::apply(
            Op::Coalesce,
            vec![self.argument(pid, Type::Int4, "pg_stat_get_activity")?, own.clone()],
            Type::Int4,
        );
        let node = node.filter(vec![Expr::test(Op::Compare(Comparison::Eq), [own, wanted])]);
        Ok(Rows { node, columns, whole: None })
    }

    /// The fields of a value of a composite type, or else the value under this name.
    fn columns_of(&mut self, value: &Expr, name: &str) -> Result<Vec<Output>> {
        match value.ty {
            Type::Composite(relation) => {
                let (row, fields) = (self.row_type(relation)?, self.fields(value)?);
                Ok(self.known_fields(&row, fields))
            }
            _ => {
                self.notes().into_iter().for_each(|it| it.fields.push(Field::Kept(name.into())));
                Ok(vec![plain(name, value.clone())])
            }
        }
    }

    fn routine_rows(
        &mut self,
        value: Expr,
        own_name: &str,
        defined: Option<&ast::Alias>,
        ordinality: Option<Slot>,
    ) -> Result<Rows> {
        let Kind::Apply(Op::Routine(call), inputs) = value.kind else {
            unreachable!("it is a call")
        };
        let mut call = RoutineCall::clone(&call);
        let targets = self.define_columns(&mut call, defined)?;
        let only_output = call.routine.outputs().find_map(|output| output.name.clone());
        let value = self.typed_call(call, inputs)?;
        let row = Expr::null(value.ty).declared_as(value.declared());
        let (node, mut rows) = self.rows_of(vec![(SetCall::of_routine(value), row)], ordinality);
        if rows[0].ty != Type::Record {
            let columns = self.columns_of(&rows[0], only_output.as_deref().unwrap_or(own_name))?;
            return Ok(Rows { node, columns, whole: rows.pop() });
        }
        let mut columns = self.fields(&rows[0])?;
        for (column, target) in columns.iter_mut().zip(targets) {
            column.expr = self.assign(column.expr.take(), target, &column.name)?;
        }
        Ok(Rows { node, columns, whole: None })
    }

    /// Gives a call the columns of its definition list, which it has just if nothing else tells them.
    fn define_columns(
        &mut self,
        call: &mut RoutineCall,
        defined: Option<&ast::Alias>,
    ) -> Result<Vec<baton_catalog::Declared>> {
        let wrong = |fault| Err(sql_error!(SYNTAX_ERROR, "a column definition list is {fault}"));
        let ast::Alias { columns: names, types, .. } =
            match (defined, call.types.result, &call.types.columns) {
                (Some(alias), Type::Record, None) => alias,
                (None, Type::Record, None) => {
                    return wrong("required for functions returning \"record\"");
                }
                (None, ..) => return Ok(Vec::new()),
                (Some(_), Type::Record, _) => {
                    return wrong("redundant for a function with OUT parameters");
                }
                (Some(_), ..) => return wrong("only allowed for functions returning \"record\""),
            };
        if names.len() > MAX_COLUMNS {
            let message = format!("column definition lists can have at most {MAX_COLUMNS} entries");
            return Err(sql_error!(TOO_MANY_COLUMNS, "{message}"));
        }
        let is_repeat = |(at, name): &(usize, &Text)| names[..*at].contains(name);
        if let Some((_, name)) = names.iter().enumerate().find(is_repeat) {
            return Err(sql_error!(
                DUPLICATE_COLUMN,
                "column name \"{name}\" specified more than once"
            ));
        }
        let targets = types.iter().map(|it| self.written_type(it)).collect::<Result<Vec<_>>>()?;
        call.types.columns =
            Some(names.iter().cloned().zip(targets.iter().map(|it| it.ty)).collect());
        Ok(targets)
    }
}
