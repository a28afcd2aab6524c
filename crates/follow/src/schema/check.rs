//! What the source has that could not be followed, and what the operator should know before a move.

use crate::client::Connection;
use crate::sql::{IS_USERS, list, literal, quote};
use crate::{Result, source};

const OLDEST_VERSION: u32 = 15;

/// Runs queries whose rows are sentences.
async fn sentences(source: &mut Connection, queries: &[String]) -> Result<Vec<String>> {
    Ok(source.rows::<1>(&list(queries, ";")).await?.concat())
}

pub async fn obstacles(source: &mut Connection) -> Result<Vec<String>> {
    let version = source::version(source).await?;
    if version < OLDEST_VERSION {
        return Ok(vec![format!(
            "the source is PostgreSQL {version}, and must be {OLDEST_VERSION} or later"
        )]);
    }
    let tables = format!(
        "FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind = 'r' AND {IS_USERS}"
    );
    let columns = "SELECT FROM pg_attribute a WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped";
    let in_identity = "a.attnum IN (SELECT unnest(indkey) FROM pg_index WHERE indexrelid = pg_get_replica_identity_index(c.oid))";
    let unsent = match version {
        ..18 => format!("a.attgenerated <> '' AND c.relreplident <> 'f' AND {in_identity}"),
        _ => "a.attgenerated = 'v' AND c.relreplident = 'f'".into(),
    };
    // Baton sends the whole old row of a table that has no usable identity.
    let needs_identity = !source.is_baton;
    let queries = [
        "SELECT 'the source needs wal_level = logical, which takes a restart' WHERE current_setting('wal_level') <> 'logical'".into(),
        "SELECT 'the source is a standby: follow its primary' WHERE pg_is_in_recovery()".into(),
        "SELECT 'the source needs two free replication slots: raise max_replication_slots'
         FROM pg_replication_slots HAVING count(*) + 2 > current_setting('max_replication_slots')::int".into(),
        "SELECT 'the source has large objects, which are not copied' WHERE EXISTS (SELECT FROM pg_largeobject_metadata)".into(),
        format!(
            "SELECT format('%s has no replica identity, so its updates would fail once it is published. Give it a primary key, \
                 or run on the source: ALTER TABLE %1$s REPLICA IDENTITY FULL', c.oid::regclass)
             {tables} AND {needs_identity} AND c.relpersistence = 'p' AND c.relreplident <> 'f' AND pg_get_replica_identity_index(c.oid) IS NULL"
        ),
        format!(
            "SELECT format('%s has a generated column in its replica identity, which the source would not send. \
                 Choose another REPLICA IDENTITY', c.oid::regclass) {tables} AND {needs_identity} AND EXISTS ({columns} AND {unsent})"
        ),
        format!(
            "SELECT format('%s is unlogged, so its changes would be missed. Run on the source: ALTER TABLE %1$s SET LOGGED', \
                 c.oid::regclass) {tables} AND c.relpersistence = 'u'"
        ),
        format!("SELECT format('%s has no column to copy', c.oid::regclass) {tables} AND NOT EXISTS ({columns} AND a.attgenerated = '')"),
        format!(
            "SELECT format('%s may not read all of %s', current_user, c.oid::regclass)
             {tables} AND (NOT has_table_privilege(c.oid, 'SELECT') OR row_security_active(c.oid))"
        ),
    ];
    let mut obstacles = sentences(source, &queries).await?;
    let publish = source::create_publication("baton_follow_trial", version);
    match source::run_own_ddl(source, &format!("BEGIN; {publish}")).await {
        Err(failure) if failure.is_passing() => return Err(failure),
        ending => obstacles.extend(ending.err().map(|it| it.to_string())),
    }
    source.run("ROLLBACK").await.map(|_| obstacles)
}

pub async fn remarks(source: &mut Connection, target: &mut Connection) -> Result<Vec<String>> {
    // The name of the third has changed between releases.
    let locale = "SELECT CASE datlocprovider WHEN 'c' THEN datcollate ELSE format('%s of %s',
            coalesce(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale'), CASE datlocprovider WHEN 'i' THEN 'ICU' ELSE 'its own' END) END,
        CASE datlocprovider WHEN 'c' THEN datctype ELSE coalesce(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale') END,
        pg_encoding_to_char(encoding) FROM pg_database d WHERE datname = current_database()";
    let ([order, case, encoding], [their_order, their_case, their_encoding]) =
        (source.one(locale).await?, target.one(locale).await?);
    let is_plain = |locale: &str| {
        ["C", "POSIX"].contains(&locale.split(['.', ' ']).next().unwrap_or_default())
    };
    let is_ascii = |locale: &str| ["C", "POSIX"].contains(&locale);
    let mut remarks = Vec::new();
    if order != their_order && !(is_plain(&order) && is_plain(&their_order)) {
        remarks.push(format!("the source sorts text by {order}, and the target by {their_order}"));
    }
    if is_ascii(&case) != is_ascii(&their_case)
        || case != their_case && !is_plain(&case) && case != order
    {
        remarks.push(format!(
            "the source changes the case of letters by {case}, and the target by {their_case}"
        ));
    }
    if encoding != their_encoding {
        remarks.push(format!("the source's encoding is {encoding}, and a character that {their_encoding} lacks stops the move"));
    }
    let queries = [
        "SELECT format('the default %s of %s is not copied', split_part(setting, '=', 1),
             CASE setrole WHEN 0 THEN 'the database' ELSE 'the role ' || setrole::regrole END)
         FROM pg_db_role_setting, unnest(setconfig) setting
         WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))".into(),
        "SELECT format('nobody reads the slot %s, so the source keeps its log. If that move was given up, drop the slot \
             and the publication', slot_name)
         FROM pg_replication_slots WHERE slot_name ~ '^baton_follow_' AND NOT active".into(),
    ];
    Ok([remarks, sentences(source, &queries).await?].concat())
}

/// The statements that give the target's database the owner and the privileges of the source's.
pub async fn database_rights(
    source: &mut Connection,
    target: &mut Connection,
) -> Result<Vec<String>> {
    let name = literal(quote(&target.one::<1>("SELECT current_database()").await?[0]));
    let own = "WHERE datname = current_database()";
    // A superuser of the target's stands for PostgreSQL's first role.
    let queries = [
        format!(
            "SELECT format('ALTER DATABASE %s OWNER TO %s', {name}, datdba::regrole) FROM pg_database {own} AND datdba <> 10"
        ),
        // A dump takes this for granted, and Baton's first database has it otherwise.
        "SELECT 'ALTER SCHEMA public OWNER TO pg_database_owner' FROM pg_namespace
         WHERE nspname = 'public' AND nspowner = 'pg_database_owner'::regrole"
            .into(),
        format!(
            "SELECT format('REVOKE ALL ON DATABASE %s FROM PUBLIC', {name}) FROM pg_database {own} AND datacl IS NOT NULL"
        ),
        format!(
            "SELECT format('GRANT %s ON DATABASE %s TO %s', privilege_type, {name},
                 CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
                 || CASE WHEN is_grantable THEN ' WITH GRANT OPTION' ELSE '' END
             FROM pg_database, aclexplode(datacl) {own} AND grantee NOT IN (datdba, 10)"
        ),
    ];
    sentences(source, &queries).await
}

/// The roles that own something or have rights in the source's database, with their members and groups, unless
/// the target has them. Returns their names, and the statements that make them, with no passwords.
pub async fn missing_roles(
    source: &mut Connection,
    target: &mut Connection,
    script: &str,
    obstacles: &mut Vec<String>,
) -> Result<(Vec<String>, Vec<String>)> {
    // PostgreSQL keeps no record of what its first role has.
    let [first] = source.one("SELECT quote_ident(pg_get_userbyid(10))").await?;
    let has_something = [" ", ";"].iter().any(|end| script.contains(&format!(" {first}{end}")));
    let version = source::version(source).await?;
    let users = match source.is_baton {
        true => format!(
            "SELECT oid FROM pg_roles WHERE strpos({}, ' ' || quote_ident(rolname)) > 0
             UNION SELECT datdba FROM pg_database WHERE datname = current_database() AND datdba <> 10
             UNION SELECT grantee FROM pg_database, aclexplode(datacl) WHERE datname = current_database() AND grantee > 10",
            literal(script)
        ),
        false => "SELECT refobjid FROM pg_shdepend
            WHERE (SELECT oid FROM pg_database WHERE datname = current_database())
                = CASE WHEN classid = 'pg_database'::regclass THEN objid ELSE dbid END".into(),
    };
    // The catalogs don't know of a role that only an expression names.
    let naming =
        script.lines().filter(|line| line.contains("pg_has_role(") || line.contains("regrole"));
    let named = format!(
        "SELECT oid FROM pg_roles WHERE strpos({}, quote_literal(rolname)) > 0",
        literal(list(naming, " "))
    );
    // From release 16 on, `CREATEROLE` allows less than it would on the target.
    let sql = format!("WITH RECURSIVE used(oid) AS (
            {users} UNION {named}
            UNION SELECT oid FROM pg_roles WHERE rolname IN ('pg_read_all_data', 'pg_write_all_data')
            UNION SELECT 10::oid WHERE {has_something} UNION SELECT m.member FROM used JOIN pg_auth_members m ON m.roleid = used.oid),
        with_groups(oid) AS (SELECT oid FROM used UNION SELECT m.roleid FROM with_groups g JOIN pg_auth_members m ON m.member = g.oid)
        SELECT rolname, concat_ws(' ', CASE WHEN rolsuper THEN 'SUPERUSER' END, CASE WHEN rolcanlogin THEN 'LOGIN' END,
            CASE WHEN rolcreatedb THEN 'CREATEDB' END, CASE WHEN rolbypassrls THEN 'BYPASSRLS' END,
            CASE WHEN rolreplication THEN 'REPLICATION' END,
            CASE WHEN NOT rolinherit THEN 'NOINHERIT' END, CASE WHEN rolcreaterole AND {version} < 16 THEN 'CREATEROLE' END,
            'CONNECTION LIMIT ' || nullif(rolconnlimit, -1), 'VALID UNTIL ' || quote_literal(rolvaliduntil))
        FROM pg_roles JOIN with_groups USING (oid) WHERE rolname !~ '^pg_' ORDER BY 1");
    let existing = target.rows::<1>("SELECT rolname FROM pg_roles").await?.concat();
    let used: Vec<[String; 2]> = source.rows(&sql).await?;
    let (mut names, mut statements) = (Vec::new(), Vec::new());
    for [name, attributes] in used.iter().filter(|[name, _]| !existing.contains(name)) {
        statements.push(format!("CREATE ROLE {} {attributes}", quote(name)));
        names.push(name.clone());
    }
    // In the target, as in PostgreSQL 15, a member may always set the role, and inherits by its own attribute.
    let (inherits, sets) = match version {
        ..16 => ("rolinherit", "true"),
        _ => ("bool_or(inherit_option)", "bool_or(set_option)"),
    };
    let sql = format!(
        "SELECT pg_get_userbyid(roleid), rolname, {sets} AND {inherits} = rolinherit, bool_or(admin_option)
         FROM pg_auth_members JOIN pg_roles r ON r.oid = member
         GROUP BY roleid, rolname, rolinherit HAVING {inherits} OR {sets}"
    );
    for [group, member, is_plain, is_admin] in source.rows(&sql).await? {
        // A role that the target has already may be someone else, and so gains no members, unless it is predefined.
        let is_wanted = match group.starts_with("pg_") {
            true => existing.contains(&group) && names.contains(&member),
            false => names.contains(&group) && used.iter().any(|[name, _]| *name == member),
        };
        if !is_wanted {
            continue;
        }
        let (group, member) = (quote(&group), quote(&member));
        match &*is_plain {
            "t" if is_admin == "t" => {
                statements.push(format!("GRANT {group} TO {member} WITH ADMIN OPTION"))
            }
            "t" => statements.push(format!("GRANT {group} TO {member}")),
            _ => obstacles.push(format!(
                "{member} is in {group} with INHERIT or SET options that the target can't express. \
                 Make both on the target first, with the membership that you want"
            )),
        }
    }
    Ok((names, statements))
}
