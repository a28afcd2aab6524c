//! The matrix of roles and rights: ordinary roles pass privileges and memberships on, take them back, and
//! try to use them.
//!
//! The owners are never grantees, since Baton refuses to revoke from an owner. Nobody gets
//! `pg_write_all_data`, which PostgreSQL overlooks in an upsert by a role that was also granted `UPDATE`.

use crate::episodes::Grammar;

pub const GRAMMAR: Grammar = Grammar {
    schema: SCHEMA,
    extra: "GRANT $p ON $t TO $g $w",
    statements: &["$u; $c", "$u; $c", "$u; $m", "$u; $q", "$u; $q", "$u; $q", "RESET ROLE; $a"],
    file: "",
    state: &[
        "RESET ROLE; SELECT relname, relowner::regrole, item::text FROM pg_class,
            unnest(coalesce(relacl, acldefault('r', relowner))) item
            WHERE relnamespace = 'compare_code'::regnamespace AND relkind IN ('r', 'v') ORDER BY 1, 3",
        "SELECT attrelid::regclass::text, attname, item::text FROM pg_attribute, unnest(attacl) item
            WHERE attrelid IN ('card'::regclass, 'shown'::regclass) AND NOT attisdropped ORDER BY 1, 2, 3",
        "SELECT roleid::regrole::text, member::regrole::text, admin_option FROM pg_auth_members
            WHERE member::regrole::text LIKE 'rights%' ORDER BY 1, 2",
        "TABLE card ORDER BY id",
    ],
    least_logged: 40,
    gaps,
};

const SCHEMA: &str = "
    SET client_min_messages = error;
    DROP ROLE IF EXISTS rights_owner, rights_heir, rights_ann, rights_bob, rights_team, rights_keeper;
    CREATE ROLE rights_owner; CREATE ROLE rights_heir; CREATE ROLE rights_keeper CREATEROLE;
    CREATE ROLE rights_ann; CREATE ROLE rights_bob $i; CREATE ROLE rights_team ADMIN rights_ann;
    GRANT ALL ON SCHEMA compare_code TO public;
    CREATE TABLE card (id int PRIMARY KEY, holder text, number int DEFAULT 0);
    INSERT INTO card VALUES (1, 'ann', 41), (2, 'bob', 55);
    CREATE VIEW shown $v AS SELECT id, holder, number FROM card;
    ALTER TABLE card OWNER TO rights_owner; ALTER VIEW shown OWNER TO rights_owner;
    PREPARE ask AS SELECT $k FROM $t ORDER BY 1";

fn gaps(letter: &str) -> &'static [&'static str] {
    match letter {
        "g" => &["rights_ann", "rights_bob", "rights_team"],
        "u" => &["SET ROLE $g", "SET ROLE $g", "SET ROLE $g", "SET ROLE rights_owner", "SET ROLE rights_keeper"],
        "i" => &["", "", "NOINHERIT"],
        "v" => &["", "WITH (security_barrier)", "WITH (security_invoker)"],
        "t" => &["card", "card", "card", "shown"],
        "k" => &["id", "id", "holder", "number"],
        "p" => &[
            "ALL", "SELECT", "SELECT, UPDATE", "INSERT, DELETE", "ALL ($k)", "SELECT ($k)", "SELECT ($k, $k)",
            "UPDATE ($k), SELECT ($k)", "INSERT (id, $k)", "REFERENCES ($k), UPDATE",
        ],
        "w" => &["", "WITH GRANT OPTION"],
        "c" => &[
            "GRANT $p ON $t TO $g $w",
            "GRANT $p ON $t TO $g $w",
            "GRANT $p ON $t TO public",
            "REVOKE $p ON $t FROM $g, public $d",
            "REVOKE GRANT OPTION FOR $p ON $t FROM $g $d",
        ],
        "d" => &["", "CASCADE"],
        "m" => &[
            "GRANT $g TO $g", "GRANT rights_team TO $g", "GRANT $g TO $g WITH ADMIN OPTION", "REVOKE $g FROM $g",
            "REVOKE ADMIN OPTION FOR rights_team FROM $g", "ALTER ROLE $g NOINHERIT", "ALTER ROLE $g INHERIT",
        ],
        "q" => &[
            "SELECT $k FROM $t WHERE $k IS NOT NULL ORDER BY 1",
            "SELECT count(*) FROM $t",
            "SELECT count(a) FROM $t a",
            "SELECT count(*) FROM $t a JOIN $t b USING ($k)",
            "SELECT $k FROM $t ORDER BY 1 FOR UPDATE",
            "EXECUTE ask",
            "INSERT INTO card (id) VALUES ($n) ON CONFLICT DO NOTHING",
            "INSERT INTO card VALUES ($n, 'cy') ON CONFLICT (id) DO UPDATE SET number = $n RETURNING $k",
            "UPDATE card SET number = $n",
            "UPDATE card SET number = number + 1 WHERE id = $n RETURNING $k",
            "DELETE FROM card WHERE $k IS NULL",
            "CREATE TABLE child (id int REFERENCES card); DROP TABLE child",
            "SELECT has_table_privilege('$t', '$h'), has_column_privilege('$t', '$k', '$h'),
                has_any_column_privilege('$t', '$h'), pg_has_role('$g', 'MEMBER WITH ADMIN OPTION')",
            "SELECT grantor, grantee, column_name, privilege_type, is_grantable
                FROM information_schema.column_privileges WHERE table_schema = 'compare_code'
                AND table_name = '$t' ORDER BY 1, 2, 3, 4, 5",
        ],
        "h" => &["SELECT", "UPDATE", "INSERT", "SELECT WITH GRANT OPTION", "UPDATE WITH GRANT OPTION"],
        "a" => &[
            "$c", "$c", "$m", "GRANT $e TO $g", "REVOKE $e FROM $g", "DROP OWNED BY $g",
            "REASSIGN OWNED BY rights_owner TO rights_heir", "REASSIGN OWNED BY rights_heir TO rights_owner",
            "ALTER VIEW shown OWNER TO rights_heir",
        ],
        "e" => &["pg_read_all_data", "pg_monitor"],
        _ => &["1", "2", "3", "4"],
    }
}
