package dev.zaffre.worker;

import dev.zaffre.dispatch.TaskHost;
import dev.zaffre.exchange.PeerMonitor;
import dev.zaffre.transport.Transport;
import dev.zaffre.transport.codec.RecordCache;

/** What all attempts on a worker share. */
record TaskServices(
        Transport transport,
        TaskHost host,
        DataServices data,
        PeerMonitor monitor,
        ScanTimer scanTimer,
        SlowScanLog slowScans,
        LargePlans largePlans,
        RecordCache planRecords) {}
