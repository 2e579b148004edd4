#include "receiver/cascade_sender.h"

#include "venue/publisher.h"

namespace framelock {

MonoTime CascadeSender::SharedThread::poll(MonoTime now) {
  const MonoTime playout_wake = playout_.poll(now);
  Publisher* const publisher = cascades_.for_workers_;
  if (publisher == nullptr || playout_wake <= now) return playout_wake;
  return std::min(playout_wake, publisher->sender(index_).poll(now));
}

CascadeSender::CascadeSender() = default;
CascadeSender::~CascadeSender() = default;

void CascadeSender::offer(const Show& show, Id flow, FrameNumber frame, const GrainPtr& grain) const {
  Publisher* const publisher = for_workers_;
  const Flow* source = publisher != nullptr ? lookup(show.flows, flow) : nullptr;
  if (source != nullptr && show.nodes.at(self_).sends(*source)) publisher->deliver(flow, frame, grain);
}

void CascadeSender::on_show(MonoTime now, Node& receiver) {
  if (!publisher_ && !receiver.self().venues.empty()) {
    self_ = receiver.self().id;
    publisher_ = std::make_unique<Publisher>(receiver);
    for_workers_ = publisher_.get();
  }
  if (publisher_) publisher_->take_show(now);
}

void CascadeSender::on_message(MonoTime now, const Message& message) {
  if (publisher_) publisher_->take_message(now, message);
}

MonoTime CascadeSender::poll(MonoTime now) { return publisher_ ? publisher_->follow_plan(now) : kNever; }

void CascadeSender::report(MonoTime now, Status& status) {
  if (!publisher_) return;
  Status own;
  publisher_->report(now, own);
  for (Metric& metric : own.metrics) {
    const auto same = std::ranges::find_if(status.metrics, [&](const Metric& other) {
      return other.name == metric.name && other.labels == metric.labels;
    });
    if (same != status.metrics.end()) {
      same->value += metric.value;
    } else {
      status.metrics.push_back(std::move(metric));
    }
  }
  status.alarms.insert(status.alarms.end(), own.alarms.begin(), own.alarms.end());
}

}  // namespace framelock
