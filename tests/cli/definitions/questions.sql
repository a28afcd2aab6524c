SELECT rolname, rolsuper, rolinherit, rolcanlogin FROM pg_roles WHERE rolname !~ '^pg_' ORDER BY 1
SELECT roleid::regrole, member::regrole FROM pg_auth_members WHERE member::regrole::text !~ '^pg_'
SELECT setdatabase <> 0, setrole, setconfig FROM pg_db_role_setting ORDER BY 1, 2
SELECT nspowner::regrole, nspacl, obj_description(oid) FROM pg_namespace WHERE nspname = 'shop'
SELECT defaclrole::regrole, defaclnamespace, defaclobjtype, defaclacl FROM pg_default_acl ORDER BY 3
SELECT enumlabel FROM pg_enum ORDER BY enumsortorder
SELECT description FROM pg_description WHERE objoid >= 16384 ORDER BY 1
SELECT seqrelid::regclass, seqtypid::regtype, seqstart, seqincrement, seqmax, seqmin, seqcache, seqcycle FROM pg_sequence ORDER BY seqrelid
SELECT nextval('shop.down'), pg_get_serial_sequence('shop.child', 'n')
SELECT oid::regclass, relkind, relowner::regrole, relacl FROM pg_class WHERE oid >= 16384 ORDER BY oid
SELECT attname, format_type(atttypid, atttypmod), attnotnull, attisdropped, attidentity, attgenerated, attcollation FROM pg_attribute WHERE attrelid IN ('shop.parent'::regclass, 'shop.child'::regclass, 'shop.joined'::regclass) AND attnum > 0 ORDER BY attrelid, attnum
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef ORDER BY adrelid, adnum
SELECT pg_get_indexdef(indexrelid), indisvalid FROM pg_index WHERE indexrelid >= 16384 ORDER BY indexrelid
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE oid >= 16384 ORDER BY oid
SELECT pg_get_viewdef('shop.joined'), pg_get_viewdef('shop.starred')
INSERT INTO shop.child (b) VALUES ('one') RETURNING *
TABLE shop.joined
TABLE shop.starred
INSERT INTO shop.unwatched VALUES (1, NULL), (2, 1), (3, 9)
DELETE FROM shop.unwatched WHERE id = 1 RETURNING id
INSERT INTO shop.parent (b) VALUES ('two'), ('three')
ALTER TABLE shop.parent DROP renamed
DROP TYPE shop.mood
