# No alert fired for a host that could not be scraped, or that died while it was evacuated

## How it showed

By reading the rules.

Found by the review of eb67427.

## Cause

`TandemHostDown` covers only hosts in service that have lost their lease, and `TandemNoHostAnswers` only the loss of every host. A host that cannot be scraped fires none of its own alerts.

## Fix

`TandemHostNotScraped` warns after 15 minutes, which is longer than a reboot.

## Test

`an_evacuated_host_dies` in `lab/e2e/tests/monitoring/alerts.rs`, and a case in `packaging/prometheus/alerts.test.yml`.

## Cost

Longer maintenance needs a silence. The rule expects the job to be named `tandem`.
