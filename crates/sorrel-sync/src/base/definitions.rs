//! Lends the definitions of the app's types to the bindings.
//!
//! UniFFI exports a type of another crate only from a copy of its definition. Its derives would give this
//! crate a namespace of its own in every language.

/// As a `macro_rules_derive` of the type `Name`, exports `define_name!(ATTRIBUTE)`. That macro repeats the
/// definition, with its comments, under the attribute.
#[doc(hidden)]
#[macro_export]
macro_rules! export_definition {
    ($(#[$($attribute:tt)*])* pub $keyword:ident $name:ident { $($body:tt)* }) => {
        pastey::paste! {
            #[doc(hidden)]
            #[macro_export]
            macro_rules! [<define_ $name:snake>] {
                ($replacement:meta) => {
                    #[$replacement] $(#[$($attribute)*])* pub $keyword $name { $($body)* }
                };
            }
        }
    };
}
