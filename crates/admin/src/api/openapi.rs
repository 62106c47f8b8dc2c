//! The parts of the OpenAPI document that belong to no one handler.

use utoipa::openapi::security::SecurityScheme;
use utoipa::{Modify, OpenApi};

use super::Verb;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Tandem host admin API",
        description = "Every host serves this at its `admin` address, over HTTP/1.1 and mutual TLS. `/v1/operations` carries out every `disk` and `host` command, for the admin's certificate or a control plane's. The other routes that change something are the steps of those commands, and take the admin's, or the confirmation of the daemon that carries an operation out, except that a host may attach and migrate disks to itself. Any certificate of the cluster may read. Every request but a GET is logged, with the `Tandem-User` header if it has one.",
    ),
    servers((
        url = "https://{host}:{port}",
        variables(("host" = (default = "localhost")), ("port" = (default = "7411"))),
    )),
    security(("certificate" = [])),
    modifiers(&ClientCertificate),
    // Types that appear only as parameters are not collected from the handlers.
    components(schemas(Verb)),
)]
pub(super) struct Preamble;

struct ClientCertificate;

impl Modify for ClientCertificate {
    fn modify(&self, document: &mut utoipa::openapi::OpenApi) {
        let scheme =
            SecurityScheme::MutualTls { description: None, deprecated: None, extensions: None };
        document.components.get_or_insert_default().add_security_scheme("certificate", scheme);
    }
}
