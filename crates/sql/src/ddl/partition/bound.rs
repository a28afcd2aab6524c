//! Computes a new partition's bound, and checks it against the others.

use baton_catalog::{PartitionBound, Strategy};
use baton_query::Purpose;
use baton_syntax::BoundSpec;
use baton_values::{Result, check_digits, meter, sql_error};

use crate::ddl::Draft;

/// `None` for the default partition.
pub(super) async fn compute(
    parent: &Draft<'_>,
    name: &str,
    spec: &BoundSpec,
) -> Result<Option<PartitionBound>> {
    let by = super::partitioning(&parent.table)?;
    let ty = parent.table.columns[by.column].declared();
    let value = async |text: &str| {
        parent.store(text, Purpose::Default, Some(ty)).await?.1.eval(&**parent.env, &[]).await
    };
    let invalid =
        |fault| Err(sql_error!(INVALID_OBJECT_DEFINITION, "partition \"{name}\" {fault}"));
    let mut bound = PartitionBound { values: Vec::new(), from: None, to: None };
    match (spec, by.strategy) {
        (BoundSpec::Default, _) if by.default_partition().is_none() => return Ok(None),
        (BoundSpec::Default, _) => return invalid("conflicts with the existing default partition"),
        (BoundSpec::List(texts), Strategy::List) => {
            let mut seen = std::collections::BTreeSet::new();
            for text in texts {
                let value = value(text).await?;
                if meter::run(|| seen.insert(value.clone()))? {
                    bound.values.push(value);
                }
                parent.env.pace().await?;
            }
        }
        (BoundSpec::Range(from, to), Strategy::Range) => {
            for (end, text) in [(&mut bound.from, from), (&mut bound.to, to)] {
                if let Some(text) = text
                    && end.insert(value(text).await?).is_null()
                {
                    return invalid("cannot have NULL in its range bound");
                }
            }
            if bound.to.is_some() && bound.from >= bound.to {
                return invalid("has an empty range bound");
            }
        }
        _ => {
            return Err(sql_error!(
                INVALID_TABLE_DEFINITION,
                "the bound of \"{name}\" does not fit the partitioning of its parent"
            ));
        }
    }
    let others = by.bounds();
    // The parent's definition has them all.
    let all = others.iter().chain([&bound]);
    check_digits(all.flat_map(|it| it.values.iter().chain(&it.from).chain(&it.to)))?;
    for other in others {
        parent.env.pace().await?;
        if meter::run(|| other.overlaps(&bound))? {
            return invalid("would overlap another partition");
        }
    }
    Ok(Some(bound))
}
