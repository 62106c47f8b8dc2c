//! Prints the admin API's OpenAPI document. `make openapi` puts it in `docs/`.

fn main() {
    print!("{}", tandem_admin::api::openapi());
}
