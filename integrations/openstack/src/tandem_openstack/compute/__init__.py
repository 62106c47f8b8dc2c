"""The Nova driver. It makes no call to Tandem, and needs no key."""
