#include "access/page_keeper.h"

#include <spdlog/spdlog.h>

#include "incident/context.h"

namespace framelock {
namespace {

/// Desks and routers ask again, so nothing need pile up behind a disk that has stopped.
constexpr int kMaxWaiting = 256;

}  // namespace

PageKeeper::PageKeeper(Node& node)
    : node_(node), sync_(PageFolder(node.self().store / "pages"), node.host().random() | 1) {
  thread_.every(PageSync::kPollPeriod, [this] { node_.post([this](MonoTime now) { poll(now); }); });
  thread_.start();
}

void PageKeeper::on_message(const Message& message) {
  auto body = decode<PageMessage>(message.body);
  if (!body) return;
  enqueue([this, from = message.from, body = *std::move(body)] {
    if (auto reply = sync_.on_message(from, body)) send(from, *reply);
  });
}

void PageKeeper::poll(MonoTime now) {
  // Every router has a link to these few, so pages reach all routers without a link between every two.
  for (const Id keeper : fact_keepers(node_.show())) {
    if (keeper != node_.self().id) node_.keep(now, keeper, Attention::kIdle);
  }
  std::vector<Id> linked;
  std::size_t others = 0;
  for (const auto& [id, node] : node_.show().nodes) {
    if (node.role != Role::kRouter || id == node_.self().id) continue;
    ++others;
    if (node_.link(now, id).up) linked.push_back(id);
  }
  enqueue([this, linked, others] {
    for (const auto& [router, ask] : sync_.poll(linked, others)) send(router, ask);
  });
}

void PageKeeper::enqueue(std::function<void()> job) {
  if (waiting_ >= kMaxWaiting) return;
  ++waiting_;
  thread_.post([this, job = std::move(job)] {
    --waiting_;
    try {
      job();
    } catch (const std::exception& error) {
      if (std::exchange(last_failure_, error.what()) != error.what())
        spdlog::error("operators' pages are not saved: {}", error.what());
    }
  });
}

void PageKeeper::send(Id to, const PageMessage& message) {
  const Haste haste = std::holds_alternative<PageExchange>(message) ? Haste::kUrgent : Haste::kRoutine;
  node_.post([&node = node_, to, haste, body = encode(message)](MonoTime now) {
    node.send_bytes(now, to, Topic::kPages, body, haste);
  });
}

}  // namespace framelock
