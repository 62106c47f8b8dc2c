# Some hosts had no partner in a small third domain

A tester of placement ran 14 hosts in three fault domains, one of them small. On some hosts a disk with three copies wrote through for ever.

A host took its partners by a hash, whatever domains they covered. If all of them are in one domain, the last now makes way for the best live host of another.
Taking one host from every domain first was rejected: it changes the partners in healthy fleets, and loads small domains for no need.

The test is `every_host_finds_a_small_third_domain`. The small domain's hosts are partners of more hosts than before.
