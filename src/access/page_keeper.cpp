#include "access/page_keeper.h"

#include <spdlog/spdlog.h>

namespace framelock {
namespace {

/// Desks ask again, so nothing need pile up behind a disk that has stopped.
constexpr int kMaxWaiting = 256;

}  // namespace

PageKeeper::PageKeeper(Node& node) : node_(node), folder_(node.self().store / "pages") { thread_.start(); }

void PageKeeper::on_message(const Message& message) {
  auto asked = decode<PageExchange>(message.body);
  if (!asked || waiting_ >= kMaxWaiting) return;
  ++waiting_;
  thread_.post([this, desk = message.from, exchange = *std::move(asked)]() mutable {
    --waiting_;
    try {
      exchange.book = folder_.keep_newer(exchange.operator_name, exchange.book);
      node_.post(
          [&node = node_, desk, exchange](MonoTime now) { node.send(now, desk, Topic::kPages, exchange); });
    } catch (const std::exception& error) {
      spdlog::error("the pages of {} are not saved: {}", exchange.operator_name, error.what());
    }
  });
}

}  // namespace framelock
