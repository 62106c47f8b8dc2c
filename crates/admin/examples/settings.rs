//! Prints the reference of every setting. `make reference` saves it in `docs/`.

fn main() {
    print!("{}", tandem_admin::reference::settings_page());
}
