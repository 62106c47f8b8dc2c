<!-- A guest on the Tandem disk `example-root`, over NBD, which needs no shared memory.

     QEMU must hold a guest's requests while the daemon restarts, or the guest gets I/O errors.
     libvirt before 9.2 drops <reconnect> from an NBD <disk> without a word, so this gives the disk
     to QEMU directly. The hook finds it by its socket, and the guest migrates as any other does.
     libvirt does not know of the disk, so `virsh domblklist` and `domblkstat` leave it out, and it
     cannot be hot-plugged. From 9.2 on, use the <disk> that domain.xml shows instead. -->
<domain type='kvm' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
  <name>example</name>
  <memory unit='MiB'>1024</memory>
  <vcpu>2</vcpu>
  <os>
    <type arch='x86_64' machine='q35'>hvm</type>
  </os>
  <features>
    <acpi/>
  </features>
  <devices>
    <console type='pty'/>
  </devices>
  <!-- Each further disk needs a node name and a PCI slot of its own. libvirt fills slots from the
       lowest, and q35 has taken those from 0x1a. `write-cache=off` spares the guest needless flushes. -->
  <qemu:commandline>
    <qemu:arg value='-blockdev'/>
    <qemu:arg value='driver=nbd,node-name=tandem0,server.type=unix,server.path=/run/tandem/example-root.nbd,export=example-root,reconnect-delay=3600,discard=unmap'/>
    <qemu:arg value='-device'/>
    <qemu:arg value='virtio-blk-pci,drive=tandem0,bus=pcie.0,addr=0x10,write-cache=off,bootindex=1'/>
  </qemu:commandline>
</domain>
