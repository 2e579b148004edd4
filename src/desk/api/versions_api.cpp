#include "desk/api/versions_api.h"

#include "desk/api/requests.h"
#include "show/version.h"
#include "time/timecode.h"

namespace framelock {
namespace {

constexpr const char* kEarlierProgram =
    "this machine's framelock is of an earlier release than the show's nodes, and would lose what the show "
    "keeps of panels' numbers and tokens; install their release here, since --force does not help";

Json report_answer(const Show& show, const ApplyAnswer& answer) {
  constexpr std::array kResults{"unknown", "applied", "refused", "overtaken"};
  Json productions = Json::array();
  for (const auto& [production, frame] : answer.frames) {
    const Timecode time = timecode_of(show.rate, frame);
    productions.push_back({{"production", show.name_of(production)},
                           {"frame", frame},
                           {"timecode", time.label()},
                           {"date", time.date()}});
  }
  return {{"result", kResults.at(static_cast<std::size_t>(answer.result))},
          {"version", answer.version},
          {"objections", answer.objections},
          {"productions", productions}};
}

}  // namespace

void VersionsApi::get(const Grant& grant, const http::Reply& reply) {
  if (!grant.sees_all())
    throw ApiError(403, "forbidden", "the show's file needs a token that sees every production");
  const VersionPtr version = desk_.version();
  if (!version) {
    throw ApiError(
        503, "no_version",
        "this desk has no version of the show. If every router has lost its disk too, "
        "`framelock apply --force --start-catalogue` brings it back. Only if the show has never run, "
        "`framelock apply --new` founds it");
  }
  render_(
      [version] {
        const Buffer bytes = encode(*version);
        return http::Response{
            200, {{"content-type", "application/x-protobuf"}}, {bytes.begin(), bytes.end()}};
      },
      reply);
}

void VersionsApi::post(const http::Request& request, const Grant& grant, const http::Reply& reply) {
  if (!may_post(grant))
    throw ApiError(403, "forbidden", "a new file needs a supervisor's token that sees every production");
  std::optional<ShowFile> file = decode<ShowFile>(Buffer(request.body.begin(), request.body.end()));
  if (!file || file->text.empty())
    reject("body", "it must be a signed show file, as `framelock apply` makes it");
  if (file->approval.signers_version < kWireVersion) {
    const Show& show = *context_.desk_handle.show();
    return reply(http::json_response(
        200, report_answer(show, {ApplyResult::kRefused, show.version, {kEarlierProgram}})));
  }
  desk_.apply(*std::move(file), [this, reply](const ApplyAnswer& answer) {
    context_.thread.post([reply, answer, show = desk_.shared_show()] {
      reply(http::json_response(200, report_answer(*show, answer)));
    });
  });
}

}  // namespace framelock
