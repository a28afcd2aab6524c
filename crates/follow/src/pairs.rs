//! Which of the target's columns stands for each of the source's. It does no I/O.
//!
//! The stream gives a table's columns in the order of their numbers, but only by name, and the source's catalogs
//! give the numbers only as they are now. So the record keeps the columns that the last description had.

use std::fmt::{self, Display};
use std::str::FromStr;

use crate::catalog::{Column, Kind, Shape};
use crate::sql::list;

pub const MEND: &str = "Make the same change of names on the target";

/// A column of the source's, as it was when it was last described or copied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pair {
    pub number: i16,
    pub name: String,
    /// The target's number.
    pub counterpart: i16,
    pub is_generated: bool,
    /// The target's has held its values as `text` from the start.
    pub has_stand_in: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pairs {
    /// In the order of their numbers.
    pub all: Vec<Pair>,
    /// The highest number that the table had given out by then.
    pub last_number: i16,
}

impl Pair {
    pub fn new(ours: &Column, theirs: &Column) -> Self {
        Self {
            number: ours.number,
            name: ours.name.clone(),
            counterpart: theirs.number,
            is_generated: ours.kind == Kind::Generated,
            has_stand_in: theirs.ty.may_misprint(&ours.ty),
        }
    }
}

impl Pairs {
    pub fn by_name(source: &Shape, target: &Shape) -> Self {
        let pair = |ours: &Column| Some(Pair::new(ours, target.named(&ours.name)?));
        Self {
            all: source.columns.iter().filter_map(pair).collect(),
            last_number: source.last_number,
        }
    }

    pub fn of(&self, number: i16) -> Option<&Pair> {
        self.all.iter().find(|it| it.number == number)
    }

    /// Whether one of the two columns stands for another that the target still has.
    pub fn contradict(&self, ours: i16, theirs: i16, target: &Shape) -> bool {
        let mut living = self.all.iter().filter(|it| target.numbered(it.counterpart).is_some());
        living.any(|it| (it.number == ours) != (it.counterpart == theirs))
    }

    /// The numbers of the columns that a description names, which is later than these pairs and earlier than `now`.
    /// `None` if they can't be told, as when the last column has been dropped and added again.
    pub fn numbers(&self, names: &[&str], now: &Shape) -> Option<Vec<i16>> {
        // Some sources leave out generated columns.
        let is_sent = |it: &&Column| {
            it.kind != Kind::Generated && !self.of(it.number).is_some_and(|it| it.is_generated)
                || names.contains(&&*it.name)
        };
        let sent = Vec::from_iter(now.columns.iter().filter(is_sent).map(|it| it.number));
        let last = self.last_number;
        // A column that has come and gone since may have had any name.
        let has_no_gap = |end: i16| (last + 1..=end).all(|it| now.numbered(it).is_some());
        let has_lost_none = has_no_gap(now.last_number)
            && self.all.iter().all(|it| !it.is_generated && now.numbered(it.number).is_some())
            && now.columns.iter().all(|it| {
                it.kind != Kind::Generated && (it.number > last || self.of(it.number).is_some())
            });
        if has_lost_none && (self.all.len()..=sent.len()).contains(&names.len()) {
            return Some(sent[..names.len()].into());
        }
        let then = |name: &str| self.all.iter().find(|it| it.name == name).map(|it| it.number);
        let today = |name: &str| now.named(name).map(|it| it.number);
        let is_possible = |numbers: &Vec<i16>| {
            let end = numbers.last().copied().max(self.all.last().map(|it| it.number)).unwrap_or(0);
            numbers.is_sorted_by(|one, next| one < next)
                && sent.iter().all(|it| *it > end || numbers.contains(it))
        };
        let readings: [Option<Vec<_>>; 2] = [
            names.iter().map(|it| then(it).or(today(it))).collect(),
            names.iter().map(|it| today(it).or(then(it))).collect(),
        ];
        let is_sure =
            |numbers: &Vec<i16>| match numbers.iter().all(|it| now.numbered(*it).is_some()) {
                true => has_no_gap(numbers.last().copied().unwrap_or(0)),
                false => has_no_gap(now.last_number),
            };
        match readings.map(|it| it.filter(is_possible)) {
            [Some(one), Some(other)] if one != other => None,
            [one, other] => one.or(other).filter(is_sure),
        }
    }
}

/// As the record keeps them.
impl Display for Pairs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = |Pair { number, name, counterpart, is_generated, has_stand_in }: &Pair| {
            let name = name.replace('%', "%25").replace(' ', "%20");
            format!("{number}:{counterpart}:{is_generated}:{has_stand_in}:{name}")
        };
        write!(f, "{} {}", self.last_number, list(self.all.iter().map(text), " "))
    }
}

impl FromStr for Pairs {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let pair = |text: &str| {
            let mut parts = text.splitn(5, ':');
            Some(Pair {
                number: parts.next()?.parse().ok()?,
                counterpart: parts.next()?.parse().ok()?,
                is_generated: parts.next()?.parse().ok()?,
                has_stand_in: parts.next()?.parse().ok()?,
                name: parts.next()?.replace("%20", " ").replace("%25", "%"),
            })
        };
        let (last_number, all) = text.split_once(' ').ok_or(())?;
        let all = all.split_terminator(' ').map(pair).collect::<Option<_>>().ok_or(())?;
        Ok(Self { all, last_number: last_number.parse().or(Err(()))? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::Type;

    /// Each letter is a column, and a dash one that was dropped. Capitals are generated.
    fn shape(letters: &str) -> Shape {
        let column = |(number, name): (i16, char)| Column {
            name: name.into(),
            number,
            ty: Type::text(),
            alias: None,
            operators: String::new(),
            kind: if name.is_uppercase() { Kind::Generated } else { Kind::Plain },
        };
        let columns = (1..).zip(letters.chars()).filter(|it| it.1 != '-').map(column).collect();
        Shape { columns, last_number: letters.len() as i16, ..Shape::default() }
    }

    #[test]
    fn a_description_gets_its_numbers_or_none() {
        for (then, described, now, numbers) in [
            ("abc", "a b c", "acb", Some(vec![1, 2, 3])),
            ("abc", "a x c", "acbd", Some(vec![1, 2, 3])),
            ("abc", "a b c", "a-b", Some(vec![1, 2, 3])),
            ("abc", "a b", "a-b", Some(vec![1, 3])),
            ("abc", "a b c", "a-cb", Some(vec![1, 2, 3])),
            ("abc", "a c b", "a-cb", Some(vec![1, 3, 4])),
            ("abc", "a b d", "ab-d", Some(vec![1, 2, 4])),
            ("aGbc", "a b c", "aGcb", Some(vec![1, 3, 4])),
            ("aGbc", "a G c b", "aGcb", Some(vec![1, 2, 3, 4])),
            ("ab-", "a b c", "ab-c", Some(vec![1, 2, 4])),
            ("abc", "a b c", "ab-c", None),
            ("abc", "a c b", "a-c-b", None),
            ("abc", "a b c", "a---cb", None),
            ("ab", "a b x", "ab-c", None),
        ] {
            let (pairs, names) = (Pairs::by_name(&shape(then), &shape(then)), described.split(' '));
            assert_eq!(
                pairs.numbers(&Vec::from_iter(names), &shape(now)),
                numbers,
                "{then}, {described}, {now}"
            );
        }
    }

    #[test]
    fn any_name_is_kept() {
        let mut pairs = Pairs::by_name(&shape("aB"), &shape("aB"));
        pairs.all[0].name = "a: %20 b".into();
        assert_eq!(pairs.to_string().parse(), Ok(pairs));
    }
}
