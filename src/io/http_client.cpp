#include "io/http_client.h"

#include "catalogue/parts.h"

#include <fmt/core.h>

#include <regex>

#include "io/http_connect.h"

namespace framelock::http {
namespace {

/// A version may hold two files, each with its stills.
constexpr std::size_t kMaxResponseBytes = 2 * kMaxFileBytes + (1 << 20);

beast::http::request<beast::http::string_body> message_of(const Remote& remote, const Request& request) {
  beast::http::request<beast::http::string_body> message;
  message.method_string(request.method);
  message.target(request.target);
  message.set("host", host_header(remote));
  set_headers(message, request.headers);
  message.body() = request.body;
  message.prepare_payload();
  return message;
}

template <class Stream>
asio::awaitable<Response> exchange(Stream stream, const Remote& remote, const Request& first,
                                   const TakePart& take_part, FollowUp follow_up) {
  co_await connect(stream, remote);
  Response response;
  for (std::optional<Request> request = first; request;) {
    auto message = message_of(remote, *request);
    co_await beast::http::async_write(stream, message, asio::use_awaitable);

    beast::flat_buffer buffer(kMaxUnparsedBytes);
    beast::http::response_parser<beast::http::string_body> parser;
    parser.body_limit(take_part ? std::numeric_limits<std::uint64_t>::max() : kMaxResponseBytes);
    auto on_chunk = [&](std::uint64_t /*left*/, beast::string_view part, beast::error_code& /*error*/) {
      take_part(part);
      return part.size();
    };
    if (take_part) parser.on_chunk_body(on_chunk);
    co_await beast::http::async_read(stream, buffer, parser, asio::use_awaitable);
    response = {parser.get().result_int(), headers_of(parser.get()), std::move(parser.get().body())};
    request = follow_up ? std::exchange(follow_up, nullptr)(response) : std::nullopt;
  }
  co_return response;
}

}  // namespace

Remote Remote::parse(const std::string& url) {
  const std::regex form(R"(http(s?)://(?:\[([0-9a-fA-F:.]+)\]|([-.\w]+))(?::(\d{1,5}))?/?)");
  std::smatch parts;
  if (url.size() < 300 && std::regex_match(url, parts, form)) {
    const bool tls = parts[1] == "s";
    const int usual_port = tls ? 443 : 80;
    const int port = parts[4].matched ? std::stoi(parts[4]) : usual_port;
    if (std::in_range<std::uint16_t>(port)) {
      return {parts[2].str() + parts[3].str(), static_cast<std::uint16_t>(port), tls};
    }
  }
  throw std::runtime_error(
      fmt::format("\"{}\" is not an address such as https://desk.example.com:8443", url));
}

Response fetch(const Remote& remote, const Request& request, Duration timeout, const TakePart& take_part,
               const FollowUp& follow_up) {
  asio::io_context context(1);
  TlsContexts contexts;
  std::optional<Response> response;
  try {
    with_stream(context, contexts, remote, [&](auto stream) {
      asio::co_spawn(context, exchange(std::move(stream), remote, request, take_part, follow_up),
                     [&](const std::exception_ptr& failure, Response result) {
                       if (failure) std::rethrow_exception(failure);
                       response = std::move(result);
                     });
    });
    if (!take_part) context.run_for(timeout);
    while (take_part && context.run_one_for(timeout) > 0) continue;
  } catch (const beast::system_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", host_header(remote), error.code().message()));
  }
  if (!response) throw std::runtime_error(fmt::format("{}: no response in time", host_header(remote)));
  return *response;
}

}  // namespace framelock::http
