//! Types and their literals. Values come from small ranges, so that they often meet.

use super::{Generator, Type};

/// The common types come more than once.
const TYPES: &str = "int4|int4|int4|int4|int8|int8|int2|numeric|numeric|numeric|text|text|text|\
    varchar|bpchar|bool|bool|float8|float4|bytea|uuid|date|date|time|timestamp|timestamptz|\
    interval|jsonb|json|mood|int4[]|text[]|inet|varbit";

pub fn quote(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// The form of an expression in which equal values print alike.
pub fn canonical(sql: String, ty: Type) -> String {
    match ty {
        "numeric" => format!("trim_scale({sql})"),
        "interval" => format!("justify_interval({sql})"),
        "float4" | "float8" => format!("({sql} + 0::{ty})"),
        "bpchar" => format!("({sql})::text::bpchar"),
        _ => sql,
    }
}

impl Generator {
    pub(super) fn any_type(&mut self) -> Type {
        self.one_of(TYPES)
    }

    /// A type that can be compared and sorted.
    pub(super) fn ordered_type(&mut self) -> Type {
        Some(self.any_type()).filter(|ty| *ty != "json").unwrap_or("int4")
    }

    fn json(&mut self, depth: u32) -> String {
        match self.random.u32(if depth == 0 { 0..1 } else { 0..5 }) {
            0 => self.one_of(r#"null|true|false|1|2|-7.5|"a"|"b"|"x y"|"é\n""#).into(),
            1 => format!("[{}]", self.several(0, 3, |this| this.json(depth - 1)).join(",")),
            _ => {
                let member = |this: &mut Self| {
                    format!("\"{}\": {}", this.one_of("a|b|cc"), this.json(depth - 1))
                };
                format!("{{{}}}", self.several(0, 3, member).join(", "))
            }
        }
    }

    fn array(&mut self, element: Type) -> String {
        let item = |this: &mut Self| {
            if this.chance(8) { "NULL".into() } else { format!("{:?}", this.text_of(element)) }
        };
        format!("{{{}}}", self.several(0, 4, item).join(","))
    }

    /// The text form of a value.
    pub(super) fn text_of(&mut self, ty: Type) -> String {
        let small = if self.chance(75) { self.random.i32(0..12) } else { self.random.i32(-98..99) };
        match ty {
            "int8" if self.chance(15) => self.random.i64(-9_000_000_000..9_000_000_000).to_string(),
            "int2" | "int4" | "int8" => small.to_string(),
            "numeric" => format!("{small}{}", self.one_of("||.0|.5|.25|.10|.333|.07|.99")),
            "float4" | "float8" => format!("{small}{}", self.one_of("|.5|.25|.1|e2|.7e-2")),
            "text" | "varchar" | "bpchar" => self
                .one_of("|a|b|ab|abc|B|Abc|a b|b |it's|10|7|x,y|100%|a_c|é|É|zürich|foo bar")
                .into(),
            "bool" => self.one_of("t|f").into(),
            "bytea" => self.one_of(r"|a|abc|\x00|\x0001|\xff|\x01").into(),
            "varbit" => self.one_of("|0|1|10|101|00000000|000000001|11110101").into(),
            "inet" => self
                .one_of("10.0.0.1|10.0.0.1/8|10.0.0.0/8|10.1.2.3/16|192.168.1.5|::1|fe80::1/10")
                .into(),
            "uuid" => {
                format!("{:08x}-0000-4000-8000-00000000000{}", small * 99991, self.one_of("0|f"))
            }
            "date" => format!(
                "{}-{}",
                self.one_of("1999|2023|2024|2024"),
                self.one_of("01-01|01-31|02-28|03-10|03-31|07-04|11-03|12-31")
            ),
            "time" => {
                self.one_of("00:00|01:30|02:30|09:15:30|12:00|17:45:10.25|23:59:59.999999").into()
            }
            "timestamp" => format!("{} {}", self.text_of("date"), self.text_of("time")),
            "timestamptz" => {
                format!("{}{}", self.text_of("timestamp"), self.one_of("|+00|-05|+05:30"))
            }
            "interval" => {
                format!("{small} {}", self.one_of("days|hours|mins|mons|days 02:30|weeks 1.5 secs"))
            }
            "json" | "jsonb" => self.json(2),
            "mood" => self.one_of("sad|ok|happy").into(),
            _ => self.array(ty.strip_suffix("[]").expect("a known type")),
        }
    }

    /// A literal or a parameter with no type of its own, for a place that gives it one.
    pub(super) fn untyped(&mut self, text: String) -> String {
        let wanted = self.chance(50);
        match &mut self.parameters {
            Some(values) if wanted => {
                values.push(text);
                format!("${}", values.len())
            }
            _ => quote(&text),
        }
    }

    pub(super) fn literal(&mut self, ty: Type) -> String {
        let text = self.text_of(ty);
        match ty {
            _ if self.chance(3) => format!("NULL::{ty}"),
            "int4" if self.chance(70) => format!("({text})"),
            "numeric" if text.contains('.') && self.chance(70) => format!("({text})"),
            _ => format!("{}::{ty}", self.untyped(text)),
        }
    }
}
