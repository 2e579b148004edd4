#include "node/part_exchange.h"

#include "node/node.h"

namespace framelock {
namespace {

constexpr std::size_t kPieceBytes = 128 << 10;
/// After a round trip.
constexpr Duration kAskAgainAfter = 400ms;

}  // namespace

std::shared_ptr<const PartFetch> PartExchange::fetch(MonoTime now, Id source,
                                                     const std::vector<PartName>& parts) {
  const auto fetch =
      std::make_shared<PartFetch>(PartFetch{.source = source, .progressed = now, .ask_at = now});
  for (const PartName& name : std::set(parts.begin(), parts.end())) {
    if (PartBytes part = shelf_.find(name)) {
      fetch->held[name] = std::move(part);
    } else {
      fetch->missing.push_back(name);
    }
  }
  fetches_.push_back(fetch);
  return fetch;
}

bool PartExchange::on_request(MonoTime now, const Message& message) {
  const auto request = decode<PartRequest>(message.body);
  if (!request) return false;
  if (const PartBytes part = shelf_.find(request->part); part && request->offset <= part->size()) {
    std::erase_if(asked_, [&](const auto& asked) { return !shelf_.find(asked.first); });
    asked_[request->part] = now;
    const Bytes rest = Bytes(*part).subspan(request->offset);
    const Bytes piece = rest.first(std::min(rest.size(), kPieceBytes));
    node_.send(now, message.from, Topic::kPart, PartPiece{*request, {piece.begin(), piece.end()}},
               Haste::kRoutine);
  }
  return true;
}

MonoTime PartExchange::last_asked(const Parts& parts) const {
  MonoTime last = MonoTime::min();
  for (const auto& [name, time] : asked_) {
    if (parts.contains(name)) last = std::max(last, time);
  }
  return last;
}

bool PartExchange::on_piece(MonoTime now, const Message& message) {
  const auto piece = decode<PartPiece>(message.body);
  if (!piece) return false;
  for (const auto& each : fetches_) {
    const auto fetch = each.lock();
    if (fetch && !fetch->is_done() && fetch->source == message.from &&
        fetch->missing.back() == piece->request.part && fetch->so_far.size() == piece->request.offset)
      add(now, *fetch, *piece);
  }
  return true;
}

void PartExchange::add(MonoTime now, PartFetch& fetch, const PartPiece& piece) {
  const PartName wanted = fetch.missing.back();
  fetch.so_far.reserve(wanted.bytes);
  fetch.namer.add(piece.bytes);
  fetch.so_far.insert(fetch.so_far.end(), piece.bytes.begin(), piece.bytes.end());
  if (piece.bytes.size() < kPieceBytes || fetch.so_far.size() >= wanted.bytes) {
    Buffer whole = std::exchange(fetch.so_far, {});
    if (fetch.namer.finish() != wanted) return;
    fetch.held[wanted] = std::make_shared<const Buffer>(std::move(whole));
    shelf_.put(fetch.held);
    fetch.missing.pop_back();
  }
  fetch.progressed = fetch.ask_at = now;
}

MonoTime PartExchange::poll(MonoTime now) {
  std::erase_if(fetches_, [](const auto& each) { return each.expired() || each.lock()->is_done(); });
  MonoTime wake = kNever;
  for (const auto& each : fetches_) {
    const auto fetch = each.lock();
    if (now >= fetch->ask_at) {
      node_.keep(now, fetch->source, Attention::kSteady);
      node_.send(now, fetch->source, Topic::kPartRequest,
                 PartRequest{fetch->missing.back(), fetch->so_far.size()});
      fetch->ask_at = now + 2 * node_.link(now, fetch->source).delay + kAskAgainAfter;
    }
    wake = std::min(wake, fetch->ask_at);
  }
  return wake;
}

}  // namespace framelock
