CREATE ROLE po_owner;
CREATE ROLE po_ann;
CREATE ROLE po_bob;
CREATE ROLE po_cy;
CREATE ROLE po_member IN ROLE po_ann;
CREATE SCHEMA po AUTHORIZATION po_owner;
SET ROLE po_owner;
CREATE TABLE po.t (a int, b int);
CREATE SEQUENCE po.s;
CREATE FUNCTION po.f() RETURNS int LANGUAGE sql AS 'SELECT 1';
REVOKE ALL ON FUNCTION po.f FROM public;
GRANT USAGE ON SCHEMA po TO po_ann WITH GRANT OPTION;
GRANT SELECT, INSERT ON po.t TO po_ann WITH GRANT OPTION;
GRANT UPDATE ON po.t TO po_ann;
GRANT USAGE ON po.s TO po_ann WITH GRANT OPTION;
GRANT EXECUTE ON FUNCTION po.f TO po_ann WITH GRANT OPTION;
GRANT SELECT ON po.t TO public WITH GRANT OPTION;
-- => ERROR:  0LP01
GRANT SELECT ON po.t TO po_bob GRANTED BY po_ann;
-- => ERROR:  0A000
SET ROLE po_ann;
GRANT USAGE ON SCHEMA po TO po_bob, po_cy;
GRANT SELECT ON po.t TO po_bob WITH GRANT OPTION GRANTED BY current_user;
GRANT INSERT, UPDATE ON po.t TO po_bob;
-- => WARNING:  01007
GRANT DELETE ON po.t TO po_bob;
-- => WARNING:  01007
GRANT INSERT (a) ON po.t TO po_cy;
GRANT ALL ON ALL SEQUENCES IN SCHEMA po TO po_bob;
GRANT ALL ON ALL FUNCTIONS IN SCHEMA po TO po_bob;
SET ROLE po_cy;
GRANT SELECT ON po.t TO po_cy;
-- => ERROR:  42501
GRANT EXECUTE ON FUNCTION po.f TO po_cy;
-- => ERROR:  42501
GRANT CREATE ON SCHEMA po TO po_cy;
-- => WARNING:  01007
GRANT CREATE ON DATABASE baton TO po_cy;
-- => WARNING:  01007
SET ROLE po_bob;
SELECT nextval('po.s'), po.f();
-- => 1|1
GRANT SELECT ON po.t TO po_cy;
GRANT SELECT ON po.t TO po_ann WITH GRANT OPTION;
-- => ERROR:  0LP01
REVOKE DELETE ON po.t FROM po_ann RESTRICT;
-- => WARNING:  01006
-- A member grants in its group's name.
SET ROLE po_member;
GRANT INSERT ON po.t TO po_cy;
RESET ROLE;
SELECT relname, relacl FROM pg_class WHERE relnamespace = 'po'::regnamespace ORDER BY 1;
-- => s|{po_owner=rwU/po_owner,po_ann=U*/po_owner,po_bob=U/po_ann}
-- => t|{po_owner=arwdDxt/po_owner,po_ann=a*r*w/po_owner,po_bob=ar*/po_ann,po_cy=r/po_bob,po_cy=a/po_ann}
SELECT proacl, nspacl FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace WHERE nspname = 'po';
-- => {po_owner=X/po_owner,po_ann=X*/po_owner,po_bob=X/po_ann}|{po_owner=UC/po_owner,po_ann=U*/po_owner,po_bob=U/po_ann,po_cy=U/po_ann}
SELECT grantor, grantee, privilege_type, is_grantable FROM information_schema.role_table_grants
    WHERE table_schema = 'po' AND grantee <> 'po_owner' ORDER BY 1, 2, 3;
-- => po_ann|po_bob|INSERT|NO
-- => po_ann|po_bob|SELECT|YES
-- => po_ann|po_cy|INSERT|NO
-- => po_bob|po_cy|SELECT|NO
-- => po_owner|po_ann|INSERT|YES
-- => po_owner|po_ann|SELECT|YES
-- => po_owner|po_ann|UPDATE|NO
SELECT grantor, grantee, is_grantable FROM information_schema.routine_privileges
    WHERE routine_schema = 'po' ORDER BY 1, 2;
-- => po_ann|po_bob|NO
-- => po_owner|po_ann|YES
-- => po_owner|po_owner|YES
SELECT has_table_privilege('po_member', 'po.t', 'SELECT WITH GRANT OPTION'),
    has_table_privilege('po_ann', 'po.t', 'UPDATE WITH GRANT OPTION'),
    has_schema_privilege('po_ann', 'po', 'USAGE WITH GRANT OPTION');
-- => t|f|t
-- Only the grantor's own grant is revoked, and with it what came of that.
REVOKE SELECT ON po.t FROM po_bob;
SELECT has_table_privilege('po_bob', 'po.t', 'SELECT');
-- => t
REVOKE SELECT ON po.t FROM po_ann;
-- => ERROR:  2BP01
REVOKE GRANT OPTION FOR SELECT ON po.t FROM po_ann CASCADE;
SELECT relacl FROM pg_class WHERE oid = 'po.t'::regclass;
-- => {po_owner=arwdDxt/po_owner,po_ann=a*rw/po_owner,po_bob=a/po_ann,po_cy=a/po_ann}
ALTER TABLE po.t OWNER TO po_ann;
SELECT cardinality(relacl), relacl[2], relacl[3] FROM pg_class WHERE oid = 'po.t'::regclass;
-- => 3|po_bob=a/po_ann|po_cy=a/po_ann
SELECT attacl FROM pg_attribute WHERE attrelid = 'po.t'::regclass AND attname = 'a';
-- => {po_cy=a/po_ann}
ALTER DEFAULT PRIVILEGES FOR ROLE po_owner GRANT SELECT, DELETE ON TABLES TO po_cy WITH GRANT OPTION;
ALTER DEFAULT PRIVILEGES FOR ROLE po_owner REVOKE GRANT OPTION FOR DELETE ON TABLES FROM po_cy;
SET ROLE po_owner;
CREATE TABLE po.later ();
RESET ROLE;
SELECT relacl FROM pg_class WHERE oid = 'po.later'::regclass;
-- => {po_owner=arwdDxt/po_owner,po_cy=r*d/po_owner}
DROP OWNED BY po_owner;
-- => ERROR:  2BP01
DROP OWNED BY po_owner CASCADE;
DROP OWNED BY po_ann, po_bob, po_cy;
SELECT count(*) FROM pg_default_acl;
-- => 0
DROP ROLE po_owner, po_ann, po_bob, po_cy, po_member;
