#include "desk/api/pictures/viewers.h"

#include <fmt/core.h>

#include "desk/api/pictures/stand_ins.h"
#include "time/timecode.h"

namespace framelock {
namespace {

/// Tiles that arrive wake the thread. This is only for those that do not.
constexpr Duration kOverdueCheckPeriod = 10ms;
/// Takes come in by the same thread, so a pass over the viewers gives way to them after this long.
constexpr Duration kLongestPass = 1ms;

}  // namespace

Viewers::Viewers(ApiContext& context, Desk& desk) : context_(context), desk_(desk), wall_(desk.show().rate) {
  desk.proxies().on_tile([this](Tile tile) {
    arrived_.post(std::move(tile));
    wake();
  });
  context_.thread.every(kOverdueCheckPeriod, [this] {
    ask_for_proxies(context_.desk_handle.snapshot());
    wake();
  });
}

void Viewers::wake() {
  if (!is_woken_.exchange(true)) context_.thread.post([this] { send_ready(); });
}

void Viewers::watch(const std::shared_ptr<http::Socket>& socket, std::vector<Id> cameras) {
  if (cameras.empty() && !viewers_.contains(socket)) return;
  if (cameras.size() > kMaxTilesPerViewer) {
    reject("cameras", fmt::format("a socket may watch at most {}", kMaxTilesPerViewer));
  }
  std::set<Id> watched(cameras.begin(), cameras.end());
  for (const auto& [other, viewer] : viewers_) {
    if (other != socket) watched.insert(viewer.cameras.begin(), viewer.cameras.end());
  }
  if (watched.size() > kMaxWatchedCameras) {
    throw ApiError(429, "too_many_cameras",
                   fmt::format("cameras: a desk's viewers may watch at most {} in all", kMaxWatchedCameras));
  }
  if (cameras.empty()) {
    viewers_.erase(socket);
  } else {
    viewers_[socket].cameras = std::move(cameras);
  }
  context_.status->set("desk_watched_cameras", static_cast<double>(watched.size()));
  watched_ = std::move(watched);
  asked_.reset();  // A reload may have changed their flows.
  ask_for_proxies(context_.desk_handle.snapshot());
}

void Viewers::ask_for_proxies(const Snapshot& snapshot) {
  const FrameNumber oldest =
      snapshot.time ? snapshot.show->rate.frame_at(*snapshot.time - Wall::kOldest) : kForever;
  StandIns needed;
  for (const Id source : watched_) needed.add(snapshot, source, oldest);
  for (const Id production : needed.productions) context_.desk_handle.follow(production);
  if (asked_ == needed.cameras) return;
  asked_ = needed.cameras;
  desk_.post(
      [this, cameras = std::move(needed.cameras)](MonoTime now) { desk_.proxies().watch(now, cameras); });
}

void Viewers::send_ready() {
  is_woken_ = false;
  std::vector<Tile> tiles = arrived_.take();
  const Snapshot snapshot = context_.desk_handle.snapshot();
  // Pictures come straight from venues, so they would go on at a desk that no withdrawal can reach.
  if (!snapshot.time || !context_.authorizer.is_confirmed(context_.desk_handle.now())) return;
  const ShowTime now = *snapshot.time;
  for (Tile& tile : tiles) {
    if (const Camera* camera = lookup(snapshot.show->cameras, tile.camera)) {
      wall_.add(now, std::move(tile), snapshot.show->usual_delay(camera->venue, context_.self().site));
    }
  }
  wall_.forget_old(now);

  std::map<std::pair<FrameNumber, std::vector<Id>>, http::Socket::Message> made;  // Most watch the same.
  const MonoTime until = context_.desk_handle.now() + kLongestPass;
  const auto first = viewers_.lower_bound(std::exchange(next_viewer_, {}).lock());
  for (auto at = first; at != viewers_.end(); ++at) {
    auto& [socket, viewer] = *at;
    if (at != first && context_.desk_handle.now() >= until) {
      next_viewer_ = socket;
      return wake();
    }
    if (socket->is_busy()) continue;  // Nothing is made for one that has not taken the last.
    std::vector<Id> awaited = viewer.cameras;
    const FrameNumber next = std::max(viewer.shown + 1, snapshot.show->rate.frame_at(now - Wall::kOldest));
    for (Id& source : awaited) source = stand_in(snapshot, source, next);
    std::vector<FrameNumber> ready;
    while (const auto frame = wall_.next(now, awaited, viewer.shown)) ready.push_back(viewer.shown = *frame);
    // The socket holds one picture as it sends another, so any between those would be replaced.
    if (ready.size() > 2) ready.erase(ready.begin() + 1, ready.end() - 1);
    for (const FrameNumber frame : ready) {
      auto& message = made[{frame, viewer.cameras}];
      if (!message) message = std::make_shared<const std::string>(instant(snapshot, viewer.cameras, frame));
      socket->send_newest(message);
    }
  }
}

/// A line of JSON, and then the JPEG files that it lists, one after another.
std::string Viewers::instant(const Snapshot& snapshot, const std::vector<Id>& cameras,
                             FrameNumber frame) const {
  const Show& show = *snapshot.show;
  Json header{{"frame", frame},
              {"timecode", timecode_of(show.rate, frame).label()},
              {"age_ms", to_ms(snapshot.time.value() - show.rate.capture(frame))},
              {"tiles", Json::array()}};
  for (const Id camera : cameras) {
    const Buffer* jpeg = wall_.jpeg(stand_in(snapshot, camera, frame), frame);
    header["tiles"].push_back(
        {{"camera", show.name_of(camera)}, {"bytes", jpeg == nullptr ? 0 : jpeg->size()}});
  }
  std::string message = http::json_text(header) + '\n';
  for (const Id camera : cameras) {
    if (const Buffer* jpeg = wall_.jpeg(stand_in(snapshot, camera, frame), frame)) {
      message.append(reinterpret_cast<const char*>(jpeg->data()), jpeg->size());
    }
  }
  return message;
}

}  // namespace framelock
