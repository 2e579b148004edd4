#pragma once

#include "media/counters.h"
#include "media/decryptor.h"
#include "media/encryptor.h"
#include "media/observer.h"
#include "media/pool.h"
#include "media/route.h"
#include "media/traffic_log.h"
#include "node/node.h"

namespace framelock {

/// What all of a node's workers share: memory, the limits of its paths, and the way to tell the control
/// thread of their traffic.
struct WorkerCommons {
  std::shared_ptr<SymbolPool> pool;
  TrafficNews sent;
  TrafficNews arrived;
  PathLimits limits;
};

/// What all the parts of one media thread share.
struct WorkerKit {
  WorkerKit(Node& node, int worker_index, WorkerCommons& commons)
      : host(node.host()),
        port(host.port(worker_index + 1)),
        self(node.self().id),
        site(node.self().site),
        index(worker_index),
        workers(node.self().workers),
        rate(node.show().rate),
        pool(commons.pool),
        show(node.shared_show()),
        encryptor(node.keyring(), self, media_session(host.random(), quickest_mode()),
                  dynamic_cast<BatchRoom*>(&port)),
        decryptor(node.keyring()),
        shaper(port, commons.limits, rate.period()),
        sent(commons.sent),
        arrived(commons.arrived),
        observer(host.make_observer(*this)) {}

  /// Sends the encryptor's batch. On a path with a limit, the shaper must have been asked first.
  void send(const Lane& lane) { send(lane.peer, encryptor.batch(lane.path, lane.address)); }
  /// Sends packets that bear the same time as the encryptor's.
  void send(Id peer, const Batch& batch) {
    const auto packets = static_cast<std::uint32_t>(batch.bytes.size() / batch.packet_bytes);
    shaper.send(batch);
    counters.add(Count::kPacketsSent, packets);
    sent.add_sent(peer, batch, encryptor.header().sent_us, packets);
  }

  Host& host;
  Port& port;
  const Id self;
  const Id site;
  const int index;
  const int workers;  ///< Of the node.
  const Rate rate;
  const std::shared_ptr<SymbolPool> pool;
  ShowPtr show;  ///< A worker that sends sources keeps it up to date.
  Timebase timebase;
  Counters counters;
  Encryptor encryptor;
  Decryptor decryptor;
  Shaper shaper;
  TrafficLog sent;
  TrafficLog arrived;
  const std::unique_ptr<Observer> observer;
};

}  // namespace framelock
