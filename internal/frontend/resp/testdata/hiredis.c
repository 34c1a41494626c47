// Commits a trade with seqkv's own commands through hiredis, at the port in argv[1].
#include <assert.h>
#include <hiredis/hiredis.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
  redisContext *context = redisConnect("127.0.0.1", atoi(argv[1]));
  assert(context->err == 0);
  redisCommand(context, "SET c/alice 100");
  redisReply *read = redisCommand(context, "SEQKV.READ 1 c/alice");
  int gold = atoi(read->element[2]->element[0]->str);
  redisReply *outcome =
      redisCommand(context, "SEQKV.COMMIT %s READ-VERSION %lld READ-KEY c/alice PUT c/alice %d ADD c/bob 10",
                   read->element[1]->str, read->element[0]->integer, gold - 10);
  redisReply *values = redisCommand(context, "MGET c/alice c/bob");
  printf("%s %s %s\n", outcome->element[0]->str, values->element[0]->str, values->element[1]->str);
  return 0;
}
