//! Checks our declarations against a library's own headers, by having a C++ compiler assert them.

use std::io::Write;
use std::process::{Command, Stdio};

/// A function's name, the types of its arguments, and that of its result if it has one.
pub(crate) type Signature = (&'static str, &'static [&'static str], &'static str);

/// `shape(f)` spells a function's result and arguments as one letter each, so that types which are
/// passed alike, such as an `int` and an enum, compare equal.
const PRELUDE: &str = r#"
#include <cstddef>
#include <string_view>
#include <type_traits>

template <class T> constexpr char letter() {
    if constexpr (std::is_void_v<T>) return 'v';
    else if constexpr (std::is_pointer_v<T>) return 'p';
    else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) return '0' + sizeof(T);
    else return '?';
}
template <class... T> constexpr char letters[] = {letter<T>()..., 0};
template <class R, class... A> constexpr std::string_view shape(R (*)(A...)) {
    return letters<R, A...>;
}
"#;

/// The same letter for one of our types.
fn letter(rust_type: &str) -> char {
    match rust_type {
        "" => 'v',
        "u8" | "bool" => '1',
        "c_int" | "u32" => '4',
        "usize" | "isize" | "u64" | "i64" => '8',
        "Handle" | "Callback" | "Difference" | "Progress" => 'p',
        pointer if pointer.starts_with('*') => 'p',
        other => panic!("say here how C passes a {other}"),
    }
}

/// Returns the compiler's complaints if any of the C++ `conditions` is false.
pub(crate) fn check(
    headers: &[&str],
    conditions: impl IntoIterator<Item = String>,
) -> Result<(), String> {
    let asserts = conditions.into_iter().map(|it| format!("static_assert({it});\n"));
    let includes: String = headers.iter().map(|it| format!("#include <{it}>\n")).collect();
    let source = includes + PRELUDE + &asserts.collect::<String>();
    let mut compiler = Command::new("c++")
        .args(["-std=c++17", "-fsyntax-only", "-x", "c++", "-"])
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .expect("c++ is installed: run `make deps`");
    compiler.stdin.take().unwrap().write_all(source.as_bytes()).unwrap();
    let output = compiler.wait_with_output().unwrap();
    let complaints = String::from_utf8_lossy(&output.stderr);
    output.status.success().then_some(()).ok_or_else(|| format!("{complaints}in:\n{source}"))
}

pub(crate) fn assert_all(headers: &[&str], conditions: impl IntoIterator<Item = String>) {
    if let Err(complaints) = check(headers, conditions) {
        panic!("{headers:?} disagree, or are missing and `make deps` installs them: {complaints}");
    }
}

/// The condition that the header declares a function as we do.
pub(crate) fn has_shape((name, arguments, result): &Signature) -> String {
    let shape: String = [result].into_iter().chain(*arguments).map(|it| letter(it)).collect();
    format!("shape({name}) == \"{shape}\"")
}
