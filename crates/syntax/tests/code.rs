//! The trees of routines, triggers and PL/pgSQL bodies, and what the parser says of malformed ones.

use baton_syntax::code::*;
use baton_syntax::plpgsql::{self, Action, Block, Declaration, Direction, Source, Sql, Turns};
use baton_values::SqlState;

fn routine(sql: &str) -> CreateRoutine {
    match baton_syntax::code(sql).unwrap() {
        Code::CreateRoutine(routine) => routine,
        other => panic!("{other:?}"),
    }
}

fn block(body: &str) -> Block {
    plpgsql::parse(body).unwrap().block
}

fn action(step: &str) -> Action {
    block(&format!("BEGIN {step}; END")).steps.remove(0).action
}

fn sql(text: &str) -> Sql {
    Sql(text.to_owned())
}

#[test]
fn an_arguments_name_is_told_from_its_type() {
    let read = routine(
        "CREATE FUNCTION f(int, a text, OUT b numeric(9, 2), c INOUT t.c%TYPE, double precision,
            double double precision, my.type[], VARIADIC rest text ARRAY DEFAULT '{}', e e = 1 + 2)
         RETURNS NULL ON NULL INPUT AS 'body' LANGUAGE sql",
    );
    let shown = |argument: &Argument| {
        let ty = match &argument.ty {
            DeclaredType::Named(ty) => ty.to_string(),
            other => format!("{other:?}"),
        };
        let mode = argument.mode.map(|mode| format!("{mode:?}"));
        let parts = [mode, argument.name.clone(), Some(ty), argument.default.clone()];
        parts.map(Option::unwrap_or_default).join("|")
    };
    assert_eq!(
        Vec::from_iter(read.arguments.iter().map(shown)),
        [
            "||int|",
            "|a|text|",
            "Out|b|numeric(9,2)|",
            r#"InOut|c|Of(["t", "c"])|"#,
            "||double precision|",
            "|double|double precision|",
            "||my.type[]|",
            "Variadic|rest|text[]|'{}'",
            "|e|e|1 + 2",
        ]
    );
    assert!(read.returns.is_none());
    assert_eq!(read.options, [RoutineOption::Strict(true)]);
}

#[test]
fn a_routine_has_settings_and_one_of_three_kinds_of_body() {
    let read = routine(
        "CREATE OR REPLACE PROCEDURE p() SECURITY DEFINER SET search_path = a, b SET my.own FROM CURRENT
         BEGIN ATOMIC ; SELECT CASE WHEN true THEN 1 END; DELETE FROM t; END",
    );
    let path = RoutineOption::Set("search_path".into(), vec!["a".into(), "b".into()]);
    let own = RoutineOption::SetFromCurrent("my.own".into());
    assert_eq!(read.options, [RoutineOption::SecurityDefiner(true), path, own]);
    let statements = ["SELECT CASE WHEN true THEN 1 END", "DELETE FROM t"].map(String::from);
    assert_eq!(read.body, Some(Body::Atomic(statements.into())));
    let short = routine("CREATE FUNCTION f(a int) RETURNS SETOF int RETURN a + 1");
    assert!(matches!(short.returns, Some(Returns::SetOf(_))));
    assert_eq!(short.body, Some(Body::Return("a + 1".into())));
}

#[test]
fn a_trigger_keeps_its_events_its_condition_and_its_arguments_as_text() {
    let text =
        "CREATE CONSTRAINT TRIGGER t AFTER UPDATE OF a, b OR DELETE ON s.account INITIALLY DEFERRED
        FOR EACH ROW WHEN (old.a > 0) EXECUTE PROCEDURE f(007, 1.50, 'It''s', Select)";
    let Ok(Code::CreateTrigger(trigger)) = baton_syntax::code(text) else { panic!() };
    assert_eq!(trigger.events, [Event::Update(vec!["a".into(), "b".into()]), Event::Delete]);
    assert_eq!(trigger.condition.as_deref(), Some("old.a > 0"));
    assert_eq!(trigger.arguments, ["7", "1.50", "It's", "select"]);
    assert!(trigger.is_for_each_row && trigger.deferral.is_some());
}

#[test]
fn listen_and_notify_are_commands_unless_they_are_malformed() {
    for (text, read) in [
        ("LISTEN jobs", r#"Listen("jobs")"#),
        ("NOTIFY jobs, 'new'", r#"Notify { channel: "jobs", payload: "new" }"#),
    ] {
        let statements = baton_syntax::parse(&format!("SELECT; {text}")).unwrap();
        assert_eq!(format!("{:?}", statements[1]), format!("Command({read})"));
        let malformed = baton_syntax::parse(&format!("{text} ]")).unwrap_err();
        assert_eq!(malformed.state, SqlState::SYNTAX_ERROR, "{text}");
    }
}

#[test]
fn into_is_taken_out_of_a_statement_but_not_out_of_insert() {
    let step = "INSERT INTO t VALUES (1) RETURNING a, b INTO STRICT x, r.é";
    let Action::Run { source, into: Some(into) } = action(step) else { panic!() };
    assert_eq!(
        source,
        Source::Static(sql(&format!("{:58}", "INSERT INTO t VALUES (1) RETURNING a, b")))
    );
    assert!(into.is_strict);
    assert_eq!(into.variables, [vec!["x"], vec!["r", "é"]]);
}

#[test]
fn a_keyword_can_be_a_variable_and_an_expression_can_have_clauses() {
    let Action::Assign(target, parts, value) = action("return.total[1] := sum(a) FROM t") else {
        panic!()
    };
    assert_eq!((target.join("."), parts.len()), ("return.total".into(), 1));
    assert_eq!(value, sql("SELECT sum(a) FROM t"));
    let Action::Fetch { direction, .. } = action("MOVE BACKWARD n + 1 IN c") else { panic!() };
    assert_eq!(direction, Direction::Backward(Some(sql("SELECT n + 1"))));
}

#[test]
fn a_for_loop_is_told_by_what_follows_in() {
    let read = block(
        "DECLARE c CURSOR (n int) IS SELECT n; BEGIN
            FOR i IN REVERSE f(1, 2)..1 BY 2 LOOP END LOOP;
            FOR r IN c(n := 1) LOOP END LOOP;
            FOR a, b IN EXECUTE 'SELECT $1, $2' USING 1, 2 LOOP END LOOP;
            DECLARE c int; BEGIN FOR i IN c..9 LOOP END LOOP; END;
         END",
    );
    assert!(matches!(read.declarations[0].1, Declaration::Cursor { .. }));
    fn turns(step: &plpgsql::Step) -> &Turns {
        match &step.action {
            Action::Loop { turns, .. } => turns,
            Action::Block(inner) => turns(&inner.steps[0]),
            other => panic!("{other:?}"),
        }
    }
    let all = Vec::from_iter(read.steps.iter().map(turns));
    assert!(
        matches!(all[0], Turns::Count { reverse: true, from, by: Some(_), .. } if from.0 == "SELECT f(1, 2)")
    );
    assert!(matches!(all[1], Turns::Cursor { arguments, .. } if arguments[0].0.is_some()));
    assert!(
        matches!(all[2], Turns::Rows { source: Source::Dynamic { using, .. }, .. } if using.len() == 2)
    );
    assert!(matches!(all[3], Turns::Count { reverse: false, by: None, .. }));
}

#[test]
fn exit_counts_the_blocks_and_loops_that_it_leaves() {
    let Action::Loop { steps, .. } =
        action("<<a>> LOOP LOOP BEGIN EXIT; CONTINUE a; END; END LOOP; END LOOP a")
    else {
        panic!()
    };
    let Action::Loop { steps, .. } = &steps[0].action else { panic!() };
    let Action::Block(inner) = &steps[0].action else { panic!() };
    let leave = |continues, depth| Action::Leave { continues, depth, condition: None };
    assert_eq!(
        [&inner.steps[0].action, &inner.steps[1].action],
        [&leave(false, 1), &leave(true, 2)]
    );
}

#[test]
fn a_malformed_body_says_where_and_unsupported_sql_in_it_waits_until_it_runs() {
    for (body, position, message) in [
        ("BEGIN é := 1 + * 2; END", 16, "syntax error at or near \"*\""),
        ("BEGIN SELECT 1 INTO é FORM t; END", 28, "syntax error at or near \"t\""),
        ("BEGIN IF a THEN END; END", 20, "syntax error at or near \";\""),
        ("BEGIN NULL;", 12, "syntax error at end of input"),
        ("DECLARE a int; a text; BEGIN END", 16, "duplicate declaration"),
        ("<<b>> BEGIN CONTINUE b; END", 22, "block label \"b\" cannot be used in CONTINUE"),
        ("BEGIN RAISE '% %% %', 1; END", 24, "too few parameters specified for RAISE"),
        ("BEGIN EXCEPTION WHEN SQLSTATE '2201b' THEN END", 31, "invalid SQLSTATE code"),
    ] {
        let error = plpgsql::parse(body).unwrap_err();
        let found = (error.state, error.position, &*error.message);
        assert_eq!(found, (SqlState::SYNTAX_ERROR, Some(position), message), "{body}");
    }
    assert!(matches!(
        action("MERGE INTO t USING s ON true WHEN MATCHED THEN DELETE"),
        Action::Run { into: None, .. }
    ));
}

#[test]
fn deep_nesting_is_refused() {
    let body = format!("{}{}", "BEGIN IF a THEN ".repeat(20_000), "END IF; END; ".repeat(20_000));
    let routines = "CREATE FUNCTION f() BEGIN ATOMIC ".repeat(20_000);
    for error in [plpgsql::parse(&body).unwrap_err(), baton_syntax::parse(&routines).unwrap_err()] {
        assert_eq!(error.state, SqlState::STATEMENT_TOO_COMPLEX);
    }
}
