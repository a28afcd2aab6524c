//! The functions that clients' catalog queries call, where those need no database.

use std::sync::Arc;

use crate::Type::{Char, Int4, Oid, Record, RegClass, Text};
use crate::quote::KEYWORDS;
use crate::registry::{Call, Registry};
use crate::{FIRST_USER_OID, NO_TYPMOD, Type, Value, format_type};

fn name_type(c: &Call<'_>) -> Option<String> {
    let oid = c.optional(0)?.as_int() as crate::Oid;
    if oid >= FIRST_USER_OID {
        return Some(crate::typmod::users_type_name(c.cx, oid).unwrap_or_else(|| "???".into()));
    }
    Some(match (Type::from_oid(oid), c.optional(1).map(Value::as_int)) {
        _ if oid == 0 => "-".into(),
        (None, _) => c.cx.object_name(Type::RegType, oid).unwrap_or_else(|| "???".into()),
        (Some(ty), Some(..0)) => crate::unlimited_type_name(c.cx, ty),
        (Some(ty), typmod) => format_type(c.cx, ty, typmod.map_or(NO_TYPMOD, |bits| bits as i32)),
    })
}

/// Adds a set-returning function with named columns.
pub fn add_rows<const N: usize>(
    r: &mut Registry,
    name: &'static str,
    params: &[Type],
    columns: [(&'static str, Type); N],
    rows: impl Fn(&Call<'_>) -> crate::Result<Vec<[Value; N]>> + Send + Sync + 'static,
) {
    let shape: Arc<[_]> = columns.map(|(name, ty)| (name.into(), ty)).into();
    r.add_set(name, params, Record, move |c| {
        let shape = shape.clone();
        Ok(rows(c)?.into_iter().map(move |row| Ok(Value::record(shape.clone(), row.into()))))
    })
    .columns = columns.into();
}

fn register_partitions(r: &mut Registry) {
    let family = |c: &Call<'_>| {
        let own = c.int(0) as crate::Oid;
        (own, c.cx.partition_family(own))
    };
    r.add("pg_partition_root", &[RegClass], RegClass, move |c| Ok(family(c).1.first().copied()))
        .stable();
    r.add_set("pg_partition_ancestors", &[RegClass], RegClass, move |c| {
        let (own, all) = family(c);
        let line =
            all.into_iter().enumerate().rev().filter(move |&(at, oid)| at == 0 || oid == own);
        Ok(line.map(|(_, oid)| Ok(oid.into())))
    })
    .columns = vec![("relid", RegClass)];
    let columns =
        [("relid", RegClass), ("parentrelid", RegClass), ("isleaf", Type::Bool), ("level", Int4)];
    add_rows(r, "pg_partition_tree", &[RegClass], columns, move |c| {
        let (own, all) = family(c);
        let row = |&oid: &crate::Oid| {
            let is_leaf = oid != all[0];
            [
                oid.into(),
                is_leaf.then_some(all[0]).into(),
                is_leaf.into(),
                i32::from(oid != own).into(),
            ]
        };
        Ok(all.iter().filter(|oid| own == **oid || own == all[0]).map(row).collect())
    });
}

/// Takes a role's name off the front of an `aclitem`. No name stands for every role.
fn take_role(c: &Call<'_>, rest: &mut &str) -> crate::Result<Value> {
    let mut is_quoted = false;
    let ends = |char| {
        is_quoted ^= char == '"';
        !is_quoted && char == '='
    };
    let name;
    (name, *rest) = rest.split_at(rest.find(ends).unwrap_or(rest.len()));
    Ok(match name {
        "" => 0,
        _ if name.starts_with('"') => c.cx.object_oid(Type::RegRole, name)?,
        _ => c.cx.object_oid(Type::RegRole, &format!("\"{name}\""))?,
    }
    .into())
}

/// A row for each privilege in an item such as `ann=r*w/bob`.
fn explode(c: &Call<'_>, item: &str) -> crate::Result<Vec<[Value; 4]>> {
    const LETTERS: &str = "arwdDxtXUCTc";
    const NAMES: &str = "INSERT SELECT UPDATE DELETE TRUNCATE REFERENCES TRIGGER EXECUTE USAGE \
        CREATE TEMPORARY CONNECT";
    let mut rest = item;
    let grantee = take_role(c, &mut rest)?;
    let parts = rest.strip_prefix('=').and_then(|it| it.split_once('/'));
    let is_known = |letters: &str| letters.chars().all(|it| it == '*' || LETTERS.contains(it));
    let Some((letters, mut grantor)) = parts.filter(|it| is_known(it.0) && !it.1.is_empty()) else {
        let message = format!("invalid input syntax for type aclitem: \"{item}\"");
        return Err(crate::SqlError::new(crate::SqlState::INVALID_TEXT_REPRESENTATION, message));
    };
    let grantor = take_role(c, &mut grantor)?;
    let row = |(letter, name): (char, &str)| {
        let is_grantable = letters.split_once(letter)?.1.starts_with('*');
        Some([grantor.clone(), grantee.clone(), name.into(), is_grantable.into()])
    };
    Ok(LETTERS.chars().zip(NAMES.split(' ')).filter_map(row).collect())
}

fn register_privileges(r: &mut Registry) {
    let columns = [
        ("grantor", Oid),
        ("grantee", Oid),
        ("privilege_type", Text),
        ("is_grantable", Type::Bool),
    ];
    add_rows(r, "aclexplode", &[Type::Array(Type::AclItem.oid())], columns, |c| {
        let mut rows = Vec::new();
        for item in &c.array(0).items {
            if item.is_null() {
                let message = "ACL arrays must not contain null values";
                return Err(crate::SqlError::new(crate::SqlState::NULL_VALUE_NOT_ALLOWED, message));
            }
            crate::meter::spend_bytes(1024 + item.as_str().len());
            rows.extend(explode(c, item.as_str())?);
        }
        Ok(rows)
    });
}

pub fn register(r: &mut Registry) {
    register_privileges(r);
    super::information::register(r);
    r.add("format_type", &[Oid, Int4], Text, |c| Ok(name_type(c))).takes_nulls().stable();
    register_partitions(r);
    add_rows(r, "pg_get_keywords", &[], [("word", Text), ("catcode", Char)], |_| {
        let classes = KEYWORDS.iter();
        let words = classes
            .flat_map(|(class, words)| words.split(' ').map(|word| [word, class].map(Value::from)));
        let mut words: Vec<_> = words.collect();
        words.sort();
        Ok(words)
    });
    let columns = [("option_name", Text), ("option_value", Text)];
    add_rows(r, "pg_options_to_table", &[Type::TEXT_ARRAY], columns, |c| {
        let options = c.array(0).items.iter().filter(|item| !item.is_null()).map(|item| {
            let mut parts = item.as_str().splitn(2, '=');
            [parts.next(), parts.next()].map(Value::from)
        });
        Ok(options.collect())
    });
    let arrays = Type::BUILT_IN.iter().filter_map(|ty| ty.array());
    for array in arrays.chain([Type::Int2Vector, Type::OidVector]) {
        let columns = [("x", array.element().expect("an array")), ("n", Int4)];
        add_rows(r, "_pg_expandarray", &[array], columns, |c| {
            Ok(c.array(0)
                .items
                .iter()
                .zip(1..)
                .map(|(item, n)| [item.clone(), Value::Int(n)])
                .collect())
        });
    }
}
