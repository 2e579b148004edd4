#include "desk/api/backup_api.h"

#include "backup/messages.h"
#include "desk/api/requests.h"
#include "desk/api/versions_api.h"

namespace framelock {
namespace {

constexpr Duration kAskAgainAfter = 500ms;
constexpr Duration kPatience = 10s;
constexpr std::size_t kMostCarried = 16;

}  // namespace

BackupApi::BackupApi(ApiContext& context, Node& desk)
    : context_(context), desk_(desk), next_number_(desk.host().random()) {
  desk.listen({Topic::kBackup}, [this](MonoTime /*now*/, const Message& message) {
    context_.thread.post([this, message] { hear(message.from, message.body); });
  });
  context.thread.every(kAskAgainAfter, [this] { poll(); });
}

void BackupApi::post(const http::Request& request, const Grant& grant, const http::Reply& reply) {
  if (!VersionsApi::may_post(grant))
    throw ApiError(403, "forbidden", "a backup needs a supervisor's token that sees every production");
  auto envelope = decode<backup::Envelope>(Buffer(request.body.begin(), request.body.end()));
  const ShowPtr show = context_.desk_handle.show();
  const NodeConfig* router = envelope ? lookup(show->nodes, envelope->router) : nullptr;
  if (router == nullptr || router->role != Role::kRouter || request.body.size() > kMaxMessageBytes - 100)
    reject("body", "it must be a question to one of the show's routers, as `framelock backup` makes it");
  if (carried_.size() >= kMostCarried)
    throw ApiError(429, "too_many_requests", "too many backups are under way");
  envelope->number = next_number_++;
  const MonoTime now = context_.desk_handle.now();
  carried_[envelope->number] = {router->id, encode(*envelope), reply, now, now};
  poll();
}

void BackupApi::poll() {
  const MonoTime now = context_.desk_handle.now();
  for (auto at = carried_.begin(); at != carried_.end();) {
    Carried& call = at->second;
    if (now > call.since + kPatience) {
      carried_.extract(at++).mapped().reply(http::error_response(503, "the router does not answer"));
      continue;
    }
    ++at;
    if (now < call.due) continue;
    // Each wait is twice the last, so that the copies of a long message do not pile up.
    call.due = now + std::max(kAskAgainAfter / 2, now - call.since);
    desk_.post([&desk = desk_, router = call.router, message = call.message](MonoTime then) {
      desk.keep(then, router, Attention::kSteady);
      desk.send_bytes(then, router, Topic::kBackup, message, Haste::kRoutine);
    });
  }
}

void BackupApi::hear(Id router, const Buffer& message) {
  const auto envelope = decode<backup::Envelope>(message);
  const auto call = envelope ? carried_.find(envelope->number) : carried_.end();
  if (call == carried_.end() || call->second.router != router) return;
  carried_.extract(call).mapped().reply(
      http::Response{200,
                     {{"content-type", "application/x-protobuf"}},
                     {envelope->contents.begin(), envelope->contents.end()}});
}

}  // namespace framelock
