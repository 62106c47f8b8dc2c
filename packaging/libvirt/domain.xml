<!-- A guest on the Tandem disk `example-root`. The hook finds a guest's disks by their sockets,
     which have the same paths on every host. -->
<domain type='kvm'>
  <name>example</name>
  <memory unit='MiB'>1024</memory>
  <vcpu>2</vcpu>
  <os>
    <type arch='x86_64' machine='q35'>hvm</type>
  </os>
  <features>
    <acpi/>
  </features>
  <!-- With vhost-user, the daemon reads and writes the guest's memory. -->
  <memoryBacking>
    <source type='memfd'/>
    <access mode='shared'/>
  </memoryBacking>
  <devices>
    <!-- vhost-user-blk is the faster. `reconnect` carries the guest over the daemon's restart. -->
    <disk type='vhostuser' device='disk' snapshot='no'>
      <driver name='qemu' type='raw' queues='2'/>
      <source type='unix' path='/run/tandem/example-root.vhost'>
        <reconnect enabled='yes' timeout='1'/>
      </source>
      <target dev='vda' bus='virtio'/>
    </disk>
    <!-- NBD needs no shared memory. Its `reconnect` takes libvirt 9.2: with an older one, the
         daemon's restart would give the guest I/O errors, so follow domain-nbd.xml instead.
         `directsync` spares the guest needless flushes.
         It is off here because it is slower: under `mixed`, small writes' p99 was 2,293 us against
         1,629, as medians of three runs (docs/benchmarks.md). No gain in speed was measured.
         Use it for a guest that cannot share its memory. See journal/nbd-under-libvirt.md.
    <disk type='network' device='disk'>
      <driver name='qemu' type='raw' cache='directsync' discard='unmap'/>
      <source protocol='nbd' name='example-data'>
        <host transport='unix' socket='/run/tandem/example-data.nbd'/>
        <reconnect delay='3600'/>
      </source>
      <target dev='vdb' bus='virtio'/>
    </disk>
    -->
    <console type='pty'/>
  </devices>
</domain>
