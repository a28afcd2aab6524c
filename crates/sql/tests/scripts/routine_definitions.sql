-- Making, changing and dropping routines, and how the system tables show them. None is called.
CREATE SCHEMA ledger;
CREATE TYPE side AS ENUM ('debit', 'credit');
CREATE TABLE account (id bigint PRIMARY KEY, balance numeric(12, 2));
CREATE FUNCTION fee(cents int, rate numeric(4, 2) DEFAULT 1.5, s side = 'debit') RETURNS numeric
  LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE COST 2.5 AS 'SELECT cents * rate';
CREATE FUNCTION fee(account.id%TYPE) RETURNS account.balance%TYPE AS 'SELECT 1.0' LANGUAGE 'sql';
CREATE FUNCTION ledger."Split"(INOUT whole int, OUT part int, VARIADIC rest text[]) STABLE
  SECURITY DEFINER SET search_path = ledger, "$user" SET lock_timeout TO '2s'
  AS $$ BEGIN part := length('$function'); END $$ LANGUAGE plpgsql;
CREATE FUNCTION rows_of(anyarray) RETURNS TABLE (n int, item anyelement) ROWS 7 LANGUAGE plpgsql
  AS 'BEGIN END';
CREATE FUNCTION sides() RETURNS SETOF side[] LANGUAGE plpgsql AS 'BEGIN END';
CREATE PROCEDURE settle(day date, OUT total numeric) LANGUAGE plpgsql AS 'BEGIN END';
SELECT oid::regproc, oid::regprocedure, prokind, prosecdef, proisstrict, proretset, provolatile,
  proparallel, procost, prorows, provariadic::regtype, pronargs, pronargdefaults,
  prorettype::regtype, proallargtypes::regtype[], proargmodes, proargnames, proconfig, proacl,
  (SELECT lanname FROM pg_language WHERE oid = prolang), pg_function_is_visible(oid)
  FROM pg_proc WHERE oid > 16383 ORDER BY pg_proc.oid;
-- => public.fee|fee(integer,numeric,side)|f|f|t|f|i|s|2.5|0|-|3|2|numeric|NULL|NULL|{cents,rate,s}|NULL|NULL|sql|t
-- => public.fee|fee(bigint)|f|f|f|f|v|u|100|0|-|1|0|numeric|NULL|NULL|NULL|NULL|NULL|sql|t
-- => ledger."Split"|ledger."Split"(integer,text[])|f|t|f|f|s|u|100|0|text|2|0|record|{integer,integer,text[]}|{b,o,v}|{whole,part,rest}|{"search_path=ledger, \"$user\"",lock_timeout=2s}|NULL|plpgsql|f
-- => rows_of|rows_of(anyarray)|f|f|f|t|v|u|100|7|-|1|0|record|{anyarray,integer,anyelement}|{i,t,t}|{"",n,item}|NULL|NULL|plpgsql|t
-- => sides|sides()|f|f|f|t|v|u|100|1000|-|0|0|side[]|NULL|NULL|NULL|NULL|NULL|plpgsql|t
-- => settle|settle(date)|p|f|f|f|v|u|100|0|-|1|0|record|{date,numeric}|{i,o}|{day,total}|NULL|NULL|plpgsql|t
SELECT pg_get_functiondef(oid), pg_get_function_identity_arguments(oid), pg_get_function_result(oid)
  FROM pg_proc WHERE oid > 16383 ORDER BY oid;
-- => CREATE OR REPLACE FUNCTION public.fee(cents integer, rate numeric DEFAULT 1.5, s side DEFAULT 'debit'::side)
-- =>  RETURNS numeric
-- =>  LANGUAGE sql
-- =>  IMMUTABLE PARALLEL SAFE STRICT COST 2.5
-- => AS $function$SELECT cents * rate$function$
-- => |cents integer, rate numeric, s side|numeric
-- => CREATE OR REPLACE FUNCTION public.fee(bigint)
-- =>  RETURNS numeric
-- =>  LANGUAGE sql
-- => AS $function$SELECT 1.0$function$
-- => |bigint|numeric
-- => CREATE OR REPLACE FUNCTION ledger."Split"(INOUT whole integer, OUT part integer, VARIADIC rest text[])
-- =>  RETURNS record
-- =>  LANGUAGE plpgsql
-- =>  STABLE SECURITY DEFINER
-- =>  SET search_path TO 'ledger', '$user'
-- =>  SET lock_timeout TO '2s'
-- => AS $functionx$ BEGIN part := length('$function'); END $functionx$
-- => |INOUT whole integer, OUT part integer, VARIADIC rest text[]|record
-- => CREATE OR REPLACE FUNCTION public.rows_of(anyarray)
-- =>  RETURNS TABLE(n integer, item anyelement)
-- =>  LANGUAGE plpgsql
-- =>  ROWS 7
-- => AS $function$BEGIN END$function$
-- => |anyarray|TABLE(n integer, item anyelement)
-- => CREATE OR REPLACE FUNCTION public.sides()
-- =>  RETURNS SETOF side[]
-- =>  LANGUAGE plpgsql
-- => AS $function$BEGIN END$function$
-- => ||SETOF side[]
-- => CREATE OR REPLACE PROCEDURE public.settle(IN day date, OUT total numeric)
-- =>  LANGUAGE plpgsql
-- => AS $procedure$BEGIN END$procedure$
-- => |IN day date, OUT total numeric|NULL
SELECT routine_name, routine_type, data_type, type_udt_name, routine_body, external_language,
  is_deterministic, is_null_call, security_type
  FROM information_schema.routines WHERE routine_schema IN ('public', 'ledger') ORDER BY specific_name;
-- => Split|FUNCTION|record|record|EXTERNAL|PLPGSQL|NO|NO|DEFINER
-- => fee|FUNCTION|numeric|numeric|SQL|SQL|YES|YES|INVOKER
-- => fee|FUNCTION|numeric|numeric|SQL|SQL|NO|NO|INVOKER
-- => rows_of|FUNCTION|record|record|EXTERNAL|PLPGSQL|NO|NO|INVOKER
-- => settle|PROCEDURE|NULL|NULL|EXTERNAL|PLPGSQL|NO|NULL|INVOKER
-- => sides|FUNCTION|ARRAY|_side|EXTERNAL|PLPGSQL|NO|NO|INVOKER
SELECT ordinal_position, parameter_mode, parameter_name, data_type, udt_name, parameter_default
  FROM information_schema.parameters WHERE specific_schema IN ('public', 'ledger')
  ORDER BY specific_name, 1;
-- => 1|INOUT|whole|integer|int4|NULL
-- => 2|OUT|part|integer|int4|NULL
-- => 3|IN|rest|ARRAY|_text|NULL
-- => 1|IN|cents|integer|int4|NULL
-- => 2|IN|rate|numeric|numeric|1.5
-- => 3|IN|s|USER-DEFINED|side|'debit'::side
-- => 1|IN|NULL|bigint|int8|NULL
-- => 1|IN|NULL|anyarray|anyarray|NULL
-- => 2|OUT|n|integer|int4|NULL
-- => 3|OUT|item|anyelement|anyelement|NULL
-- => 1|IN|day|date|date|NULL
-- => 2|OUT|total|numeric|numeric|NULL
SELECT 'sides'::regproc, 'fee(int4, numeric(4,2), public.side)'::regprocedure, to_regproc('fee'),
  to_regprocedure('ledger."Split"(int, text[])'), to_regprocedure('sides( )'), to_regproc('nothing');
-- => sides|fee(integer,numeric,side)|NULL|ledger."Split"(integer,text[])|sides()|NULL
SELECT 'fee'::regproc;
-- => ERROR:  42725
SELECT 'fee(text)'::regprocedure;
-- => ERROR:  42883

-- Definitions that are refused.
CREATE FUNCTION f() RETURNS int AS 'SELECT 1';
-- => ERROR:  42P13
CREATE FUNCTION f() RETURNS int LANGUAGE sql;
-- => ERROR:  42P13
CREATE FUNCTION f() RETURNS int LANGUAGE cobol AS 'x';
-- => ERROR:  42704
CREATE FUNCTION f() LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42P13
CREATE FUNCTION f(OUT a int) RETURNS text LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42P13
CREATE FUNCTION f(OUT a int) RETURNS TABLE (b int) LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42601
CREATE FUNCTION f(a int, a text) RETURNS int LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42P13
CREATE FUNCTION f(a int = 1, b int) RETURNS int LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42P13
CREATE FUNCTION f(OUT a int = 1) LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42P13
CREATE FUNCTION f(a int = now()) RETURNS int LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42804
CREATE FUNCTION f(VARIADIC a int) RETURNS int LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42P13
CREATE FUNCTION f(VARIADIC a int[], b int) RETURNS int LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42P13
CREATE FUNCTION f(int) RETURNS anyelement LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42P13
CREATE FUNCTION f(record) RETURNS int LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42P13
CREATE FUNCTION f() RETURNS trigger LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42P13
CREATE FUNCTION f(int) RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END';
-- => ERROR:  42P13
CREATE FUNCTION f(void) RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
-- => ERROR:  0A000
CREATE FUNCTION f(nothing) RETURNS int LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42704
CREATE FUNCTION f(account.nothing%TYPE) RETURNS int LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42703
CREATE FUNCTION f() RETURNS int ROWS 5 LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  22023
CREATE FUNCTION f() RETURNS int COST 0 LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  22023
CREATE FUNCTION f() RETURNS int SET nothing = 1 LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42704
CREATE FUNCTION f() RETURNS int SET lock_timeout = soon LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  22023
CREATE FUNCTION nowhere.f() RETURNS int LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  3F000
CREATE PROCEDURE p() STRICT LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42P13

-- A replacement must serve the calls that the old definition served.
CREATE FUNCTION f(a int, int = 1) RETURNS int LANGUAGE sql AS 'SELECT 1';
COMMENT ON FUNCTION f IS 'kept';
CREATE FUNCTION f(int4, int4) RETURNS int LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42723
CREATE OR REPLACE FUNCTION f(a int, int = 1) RETURNS SETOF int LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42P13
CREATE OR REPLACE FUNCTION f(z int, int = 1) RETURNS int LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42P13
CREATE OR REPLACE FUNCTION f(a int, int) RETURNS int LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42P13
CREATE OR REPLACE PROCEDURE f(a int, int = 1) LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42809
CREATE OR REPLACE FUNCTION f(a int = 0, b int = 2) RETURNS int LANGUAGE sql AS 'SELECT 2';
ALTER FUNCTION f STABLE SET work_mem = '8MB' SET timezone FROM CURRENT SET search_path = '';
ALTER ROUTINE f(int, int) RESET work_mem;
ALTER FUNCTION f(a int, b int, OUT c text) RENAME TO g;
ALTER FUNCTION g SET SCHEMA ledger;
SELECT pg_get_functiondef('ledger.g'::regproc), obj_description('ledger.g'::regproc, 'pg_proc');
-- => CREATE OR REPLACE FUNCTION ledger.g(a integer DEFAULT 0, b integer DEFAULT 2)
-- =>  RETURNS integer
-- =>  LANGUAGE sql
-- =>  STABLE
-- =>  SET "TimeZone" TO 'UTC'
-- =>  SET search_path TO ''
-- => AS $function$SELECT 2$function$
-- => |kept
ALTER FUNCTION ledger.g RENAME TO g;
-- => ERROR:  42723
ALTER FUNCTION fee STABLE;
-- => ERROR:  42725
ALTER FUNCTION settle(date) RENAME TO x;
-- => ERROR:  42809
ALTER PROCEDURE settle(date, numeric) IMMUTABLE;
-- => ERROR:  42P13
BEGIN;
DROP FUNCTION ledger.g;
SELECT to_regproc('ledger.g');
-- => NULL
ROLLBACK;
DROP FUNCTION settle;
-- => ERROR:  42883
DROP FUNCTION IF EXISTS nothing, nowhere.f(), fee(nothing), ledger.g, ledger.g;
DROP PROCEDURE settle(date, numeric);

-- Privileges.
CREATE ROLE routine_clerk;
CREATE ROLE routine_guest;
GRANT CREATE, USAGE ON SCHEMA ledger TO routine_clerk;
REVOKE ALL ON FUNCTION sides, fee(bigint) FROM public;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO routine_clerk;
GRANT SELECT ON FUNCTION sides TO routine_clerk;
-- => ERROR:  0LP01
GRANT EXECUTE ON account TO routine_clerk;
-- => ERROR:  0LP01
SELECT has_function_privilege('routine_clerk', 'sides()', 'execute'),
  has_function_privilege('routine_guest', 'sides'::regproc, 'execute'),
  has_function_privilege('routine_guest', 'now()', 'execute');
-- => t|f|t
SET ROLE routine_clerk;
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42501
CREATE FUNCTION ledger.f() RETURNS int LEAKPROOF LANGUAGE sql AS 'SELECT 1';
-- => ERROR:  42501
CREATE OR REPLACE FUNCTION ledger."Split"(INOUT whole int, OUT part int, VARIADIC rest text[])
  AS 'BEGIN END' LANGUAGE plpgsql;
-- => ERROR:  42501
ALTER FUNCTION sides SECURITY DEFINER;
-- => ERROR:  42501
COMMENT ON FUNCTION sides IS 'mine';
-- => ERROR:  42501
DROP FUNCTION sides;
-- => ERROR:  42501
ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM public;
ALTER DEFAULT PRIVILEGES IN SCHEMA ledger GRANT ALL ON ROUTINES TO routine_guest;
CREATE PROCEDURE ledger.own() LANGUAGE sql AS 'SELECT 1';
ALTER PROCEDURE ledger.own OWNER TO baton;
-- => ERROR:  42501
SELECT defaclobjtype, defaclacl FROM pg_default_acl ORDER BY defaclnamespace;
-- => f|{routine_clerk=X/routine_clerk}
-- => f|{routine_guest=X/routine_clerk}
ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO public;
ALTER DEFAULT PRIVILEGES IN SCHEMA ledger REVOKE ALL ON FUNCTIONS FROM routine_guest;
SELECT count(*) FROM pg_default_acl;
-- => 0
RESET ROLE;
SELECT proname, proacl FROM pg_proc WHERE oid > 16383 ORDER BY oid;
-- => fee|{=X/baton,baton=X/baton,routine_clerk=X/baton}
-- => fee|{baton=X/baton,routine_clerk=X/baton}
-- => Split|NULL
-- => rows_of|{=X/baton,baton=X/baton,routine_clerk=X/baton}
-- => sides|{baton=X/baton,routine_clerk=X/baton}
-- => own|{routine_clerk=X/routine_clerk,routine_guest=X/routine_clerk}
SELECT routine_name, grantee, is_grantable FROM information_schema.routine_privileges
  WHERE routine_schema = 'ledger' ORDER BY 1, 2;
-- => Split|PUBLIC|NO
-- => Split|baton|YES
-- => own|routine_clerk|YES
-- => own|routine_guest|NO
DROP ROLE routine_guest;
-- => ERROR:  2BP01

-- What a routine needs can't be dropped without it.
ALTER TYPE side RENAME TO direction;
ALTER TYPE direction RENAME VALUE 'debit' TO 'out';
SELECT pg_get_function_arguments('fee(int, numeric, direction)'::regprocedure);
-- => cents integer, rate numeric DEFAULT 1.5, s direction DEFAULT 'out'::direction
DROP TYPE direction;
-- => ERROR:  2BP01
DROP TYPE direction CASCADE;
DROP SCHEMA ledger;
-- => ERROR:  2BP01
DROP SCHEMA ledger CASCADE;
DROP TABLE account;
SELECT oid::regprocedure FROM pg_proc WHERE oid > 16383 ORDER BY proname;
-- => fee(bigint)
-- => rows_of(anyarray)
DROP ROLE routine_guest, routine_clerk;
-- => ERROR:  2BP01

-- PL/pgSQL is always there.
CREATE EXTENSION IF NOT EXISTS plpgsql WITH SCHEMA pg_catalog;
COMMENT ON EXTENSION plpgsql IS 'PL/pgSQL procedural language';
CREATE OR REPLACE PROCEDURAL LANGUAGE plpgsql;
CREATE LANGUAGE plpgsql;
-- => ERROR:  42710
SELECT extname, extversion, extnamespace::regnamespace FROM pg_extension;
-- => plpgsql|1.0|pg_catalog
